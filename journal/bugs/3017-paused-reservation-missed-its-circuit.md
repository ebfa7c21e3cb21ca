# 3017. While planning was paused, a job was refused though its pair had a lit circuit

**Found by** a model that tested the core.

**How it showed.** The pair had another on a lower spine that was down, and the answer was `no_port`.

**Cause.** The first circuit of the pair was set aside for the job, whether or not it worked.

**Fix.** The job adopts any circuit of its pair that works.

**Cost.** None.

**Tests.** `Reserving.WhilePausedItAdoptsWhicheverCircuitOfItsPairWorks`.
