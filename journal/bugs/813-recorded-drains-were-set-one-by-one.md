# 813. A recording with many absent racks was slow to start, or did not

**Found by** a model that timed `rehearse --from` at ten times the usual size. With 4,000 of 32,000 racks absent, the fast engine ended with "the switches do not all hold it".

**Cause.** Each recorded drain was its own request, and each made every host work out its paths again. The fast engine also has only a second of virtual time for that.

**Wrong guess.** The profile had 70% in look-ups of drained ports, so those seemed to need an index. They were only called 400 times too often.

**Fix.** Neighbouring ToRs share one request.

| Core-seconds for 2 s of steady traffic | Before | After |
|---|---|---|
| 3,200 ToRs, 400 absent, fast engine | 7.3 | 0.3 |
| The same, full engine | 44 | 8.6 |
| 32,000, 4,000 absent, fast engine | Failed after 31 | 3.8 |

**What is left.** Scattered drains still go one by one. At 256 ToRs, 128 drained ports cost the full engine 5 core-seconds, and 512 cost 19. The fast one took 0.4, 1.0, and 11 for 2,048.

**Test.** `StateSetter.DrainsNeighbouringTorsInOneRequest`.
