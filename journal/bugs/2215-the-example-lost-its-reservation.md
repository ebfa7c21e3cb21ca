# 2215. The example job lost its reservation beside one bad replica

**Found by** a model that tested the core.

**How it showed.** With a frozen or cut-off replica first in its list, `reserve_job.py` let its reservation run out. A second start that was refused released the running job's. SIGTERM left its command running.

**Cause.** It waited 40 s for each replica, took any HTTP error as final, and always released.

**Fix.** It gives all replicas together a third of the ttl, takes only a leader's word as final, and soon repeats a renewal that failed. It releases only a reservation that it made, and passes SIGTERM on.

**Cost.** One read before the first request.

**Tests.** `test_the_example_passes_over_a_silent_replica_and_releases_only_what_it_made`.
