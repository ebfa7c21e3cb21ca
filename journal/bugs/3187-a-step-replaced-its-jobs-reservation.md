# 3187. A second step of a job replaced the first's pairs and priority

**Found by** a model that tested the clients.

**How it showed.** A second run of `reserve_job.py` under the same job name silently took the first's circuits and priority away until its next renewal, up to 20 s later. That renewal did the same to the second.

**Cause.** A request replaces a job's whole reservation, and each step posted only its own ring. The fix of [3144](3144-example-cut-or-kept-a-reservation.md) read the list first, but kept only the time from it.
The release had the same mistake: the step that had made the reservation ended it, though later ones still ran.

**Fix.** Before each request a step reads the reservation, and asks for the greater of that and its own needs: pairs, rates, priority and time. At its end it takes back only what no other step needs.
The cluster does not know who needs what, so each step keeps that in a locked temporary file. Steps take turns, so that none comes between another's read and request.

| Other design | Why not |
|---|---|
| Refuse a step that asks for anything else | Steps on different racks ought to work |
| Add to the reservation, and keep no files | The first step's end still takes the circuits of one with the same ring. Pairs of finished steps also pile up, until the next does not fit |
| A reservation for each step | Two steps on one ring would need its circuits twice, and one could end the other by priority |

**Cost.** The script is about 90 lines longer, and needs a temporary folder. Every renewal and release now reads the list first. A step that is frozen in its turn holds up another's start or end for a minute, and its renewals for a sixth of the ttl.
The pairs of a step that was killed stay until the job's last step has ended and the time has run out.

**Tests.** Those of `tests/e2e/test_reservations.py` that use the fixture `step`. All were seen to fail first. My first form wrote rates with three decimals, which the cluster refuses as ambiguous.

**Left over.** Steps on different machines: [3240](3240-steps-on-different-machines.md).
