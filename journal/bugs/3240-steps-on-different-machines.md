# 3240. A step can take the circuits of one on another machine (open)

**Found by** the model that fixed [3187](3187-a-step-replaced-its-jobs-reservation.md), which leaves it over.

**How it shows.** Two runs of `reserve_job.py` have the same job and ring, and differ in machine, user or `$TMPDIR`. When the first ends, it releases the reservation. The second has none until its next renewal, up to a third of its ttl later.
By reading, two such steps that begin together can also replace each other's pairs for as long.

**Cause.** Steps know of each other by local files and a local lock. One elsewhere shows only if it adds a pair, rate or priority. The others then keep those, and leave the reservation to run out.

**Why it stays.** A fix needs the cluster to keep each step's share, which changes the API, the wire and the log.

**Cost.** None, as it is open.

**Test.** `test_a_step_keeps_its_circuits_when_one_on_another_machine_ends` is expected to fail for the same ring, and passes for another.
