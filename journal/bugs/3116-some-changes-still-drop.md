# 3116. Some unforced changes still leave traffic dropping (open)

**Found by** `bench/search/changes.py`: 30 of 2,098 cases near a fabric's limit drop traffic 3.5 to 4 s after their change, where 332 do in 0.7.0. Most have pausing traffic. The causes are guesses from a few time series.

| Seeds | What shows | Likely cause |
|---|---|---|
| 10653 | A step turns circuits that relay, and 0.3% drops | It fills their ports again, so the new ones are taken to relay as well, and nothing is tried |
| 11019 | A drain passes its trial, and 0.9% drops from a later burst on | The policy lights other circuits after each pause than those that were tried |
| 10116 | A drain waits, and each burst drops a little at its start | The policy builds nothing on drained ports, even while the drain waits |
| 10402 | A drain waits, and whole bursts drop now and then | Failed trials |

**Open.** No fix has been tried.

**Test.** The expected failure `test_a_drain_leaves_room_for_later_bursts`, of seed 11019.
