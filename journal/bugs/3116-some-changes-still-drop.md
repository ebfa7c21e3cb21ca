# 3116. Some unforced changes still leave traffic dropping (partly open)

**Found by** `bench/search/changes.py`: 30 of 2,098 cases near a fabric's limit dropped traffic 3.5 to 4 s after their change, where 332 do in 0.7.0. Most have pausing traffic.

| Seeds | Cause | Fix |
|---|---|---|
| 10653 | A step replaced relaying circuits untried | That of [3155](3155-moved-job-takes-relays.md) |
| 10277, 10503 | While a drain waited, the planner's front gave a pausing pair's ports to a pair whose drained circuit was still lit | Staging judges every such move, by the peaks |
| 10607, 11019 | Once the circuit had gone, the policy made the move that had been refused during the trial | It stays refused |
| 30680, 30795 | A trial passes, but the policy gives later bursts other circuits, and each drops a little as it begins | Open |
| 10078, 10116, 10845 | Bursts drop a little as they begin, now and then before the change too. Nothing may be built on drained ports, even while the drain waits | Open |
| 10904 | Drops outlast a failed trial: bug 3115 | Open |
| 10422, 30129 | Staging held up a pair that lost traffic even beside its drained circuit | Such a pair is served as if nothing were drained |
| 50608 | The queues grew all through a burst, and the trial passed as the next pause emptied them | Once they have grown for a window, only the five seconds' limit ends the trial. Two of 513 harmless changes then take over 4 s |
| 50330, 50582, 50704, 50775 | The policy cannot give each burst the circuits that it had, as their ports are drained. By their stages, and not traced | Open |
| 50322, 50461, 50736, 50885 | Drops come with failed trials, or outlast them on the same wiring: bug 3115 | Open |

[When a trial counts](../when-a-trial-counts.md) has the options, and the figures on fresh seeds.

**Tests.** `test_a_drain_leaves_room_for_later_bursts`, of seed 11019, failed before. So did `test_a_pair_that_loses_traffic_gets_circuits_beside_a_drained_one`, of seed 30129. So did `test_a_drain_leaves_the_wiring_that_was_tried`, of seed 10422. `test_a_drain_leaves_room_for_the_start_of_each_burst`, of seed 30795, is expected to fail. `test_no_trial_passes_because_a_pause_empties_the_queues`, of seed 50608, failed before. The second fix has no test of its own.

**Cost.** Fewer harmless changes end within 4 s. With the last fix, 455 of 513 did on seeds from 50000, and 8 of 843 cases were left dropping.
