# 3065. A played job that ended in a join computed throughout

**Found by** a model that tested jobs, recordings and backups.

**How it showed.** The played trace of one imported all-reduce took 10 ms on a fabric ten times as fast too, with a `network_ms` of 0. In 0.7.0 it took 1 ms.

**Cause.** The fix of bug 2609 writes a row of computing up to the end of a job's last row. A join counted as such a row, though it ends with the last flow.

**Fix.** A row with no traffic, duration or delay does not lengthen the job's computing.

**Cost.** One case remains. Real computing after the last flow, however short, keeps its played end, so a faster fabric does not shorten that job and its `network_ms` is 0. A trace of fixed starts cannot say that it follows the flow, and dropping it would bring back bug 2609.

**Test.** `test_a_faster_fabric_shortens_a_played_job_that_ends_in_a_join` in `tests/e2e/test_played_jobs.py`.

**The remaining case** has a strict expected failure in the same file. One design was weighed and not built: a column that gives a job's computing after its last flow.
It would be right only for a job with one flow in its chain. Earlier flows keep their fixed starts, and computing that ran beside the last flow would wrongly shrink with it. A true answer needs the job's graph, which only the fast engine plays.
