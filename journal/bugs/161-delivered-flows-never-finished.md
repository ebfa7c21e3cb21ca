# 161. Flows that arrived whole were never finished

**Found by** a model that tested the rehearsal commands.

**How it showed.** One static spine was cut off for 390 ms. No byte was lost, and 162 of 3,000 flows had no time.

**Cause.** All notes for a ToR went by one spine, whatever path the bytes took.

**Fix.** Each note goes by two spines, and the receiver drops the second copy. Sending it with its frames was weighed, but notes on different spines overtake each other, which had been a bug before.
Acknowledging notes would survive any fault, but needs timers and a store at each source. Two spines that fail at once, before hosts notice, can still cost flows their times.

**Cost.** Twice the notes.

**Test.** `test_flows_that_lose_nothing_finish_though_a_spine_is_cut_off`, which failed first.
