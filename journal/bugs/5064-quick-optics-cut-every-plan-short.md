# 5064. With very quick optics, one burst cut every later plan short

**How it showed.** Seed 770029 of `bench/search`, with optics of 1 ms, dropped 14.4% of its bytes against `greedy`'s 7.2%. It was put down to the charges for planning.

**Cause.** The charges only uncovered it. `Pace` limits all later plans once two in a row have taken a quarter of a flight time, which there is 0.75 ms, and gives a sixth of that to placing. An ordinary burst is enough to set it off.
The planner was idle for over half of the time, yet made over three times as many stages, and its needs waited 2.7 ms in place of 1.

**Fix.** Placing gets half a millisecond at least, which is what it has with the default optics. The seed drops 8.8%, so it is still behind. `APlanThatIsCutShortStillPlacesForHalfAMillisecond` fails without that.

**What lost.** Letting whole plans take 2.5 ms, however quick the optics, dropped 7.9%. But on 44 other seeds it gained nothing (147.1 points in all, against 147.5), and with optics of 0.1 ms the two engines then disagreed, on seeds 1000 and 1012 of `engines.py`. Why they did was not traced. [The patch](../paths/pace-by-the-period.patch) has it.
