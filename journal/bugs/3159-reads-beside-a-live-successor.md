# 3159. Given-up replicas answered reads beside a collector while their successor led

**Found by** a model that tested the fix of bug 2818.

**How it showed.** Their links to the collectors healed, and `schedule show` and `backup` still gave the log that was given up.

**Cause.** A collector ignored a leader that another outranked, so it sent no update that could tell it. My test had killed the successor first.

**Fix.** A leader of an earlier generation gets the updates of a follower. It also goes on sending its unconfirmed orders, which I had stopped: they are how a collector knows not to take it for the leader.

**Cost.** None.

**Test.** `AllGivenUp.NorWhileThatSuccessorLeads`. It was not run on the old code, but the tester's form with real processes failed there, and passes now.
