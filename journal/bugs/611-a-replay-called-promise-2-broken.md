# 611. A replay called promise 2 broken, when it was kept

**Found** once, in a replay just after the machine's date had been set. 97 circuits were "impossible", with ports reused after 8.2 ms.

**How it showed.** Gaps between two senders of one host were all over 10 ms. From host 1 to host 0 the least was 8.15 ms, and the other way 12.15, for the whole run. Yet `clock_error_us` was 103.

**First guess.** That the poller had misjudged the hosts' clocks. It had not: they did agree with each other.

**Cause.** A circuit's times count from the trace's start at its host. A feeder whose own clock differs from the host's puts that start as early as it could be, which is out by up to the round trip of one hello, and differently at each host.
The error that the check allows covered the clocks, and not that.

**Fix.** It covers both.

**Test.** `PollerTest.TheClockErrorCoversStartsThatAFeederMisjudged`. The live case was not made again.
