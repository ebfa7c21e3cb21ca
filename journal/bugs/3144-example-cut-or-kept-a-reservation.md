# 3144. `reserve_job.py` cut one reservation short, and left another standing

**Found by** a model that tested the clients.

**How it showed.** A job's second step, with a shorter `--ttl`, made the first step's reservation run out between its renewals. And a job that began while there was no leader never released what it had made.

**Cause.** Each step sent its own ttl. It asked once whether the reservation stood already, and took no answer for a yes.

**Fix.** Until a step has made the reservation itself, it lists them before each request, waits for an answer, and asks for no less time than is left.

**Cost.** One more request for each renewal by a later step.

**Tests.** The last two of `test_reservations.py`, both seen to fail first.
