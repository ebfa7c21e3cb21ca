# 970. A leader with lossy links handed over late (open)

A model that tested the promises found it, once the histories judged hand-overs.

Under clients' load, a fifth of the data on the leader's links waited 12 ms. It handed over after 3.1 s, against a target of 0.5 s, and logged that its links added 15.9 ms.
A leader whose links were 25 ms slower took 0.3 s in the same recording. No answer was wrong.

That is one recording. The cause is not traced, no fix was tried, and no test is expected to fail, since the fault is one of time.
To look for it, record `--with links reservations`, and read `badly_linked_leaders_yield`.
