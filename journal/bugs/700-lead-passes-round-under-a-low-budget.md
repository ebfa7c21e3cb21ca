# 700. The lead passes round under a low packet budget (open)

**Found by** a run of 1,000 processes on 32 machines, with a packet budget of 6,000.

**How it shows.** As the traffic began, four leaders in 0.8 s each found that it reached 2 to 5 of the 16 switches, and handed over. No link was cut. The median need of that second waited 283 ms, against about 105 later.
No promise was broken. With the default budget, 24 runs on 16 machines had two changes of leader, an election and a hand-over for slow links, and neither was for a loss of reach.

**Cause,** by reading. A switch counts as out of reach after seven unanswered rounds, which can be 140 ms. A leader's busy connections wait for their pace at both ends, and a follower's idle ones do not, so a follower looks better placed.
`Succession` allows for the pace when it compares delays, and stops if the last hand-over did not shorten them. It does neither when it compares reach.

**Not tried.** Make a round no shorter than `Pace::longest_gap()`, and distrust a loss of reach that came with the lead. It was found too late to go through the fault simulation.

**Test, expected to fail.** `test_a_leader_does_not_take_its_own_pace_for_cut_links`, in `tests/e2e/test_packet_budget.py`. Rehearsed connections never slow down for queues, so it needs a far lower budget.
