# The mover in a burst

**Problem.** At 16,384 ToRs a burst cost each switch agent about 12 ms, with no gNMI. That is 2 µs for each of 6,000 moves.

**Profile.** One spine of 16,384 ports, `--control-only`, with 10,000 moves every 110 ms. Our own code took 1.65 µs a move. Listing and sorting the unfinished ports for each status took 17% of that, `Mover::step` 14% and `Mover::unsettle` 7%.
The last two wait for memory: a move is stepped six or seven times, in the random order of the planner's changes, and each step reads several tables of up to 1 MB.

**Method.** The machine had a load near 50, so builds of `switch_bench` ran at once on one core, and their processor times were compared. That includes the audit of grants, which is about a third, and did not change. Two runs of each.

| Change, by itself | 16,384 ToRs, 6,000 moves | 4,096 ToRs, 1,500 moves | Kept |
|---|---|---|---|
| If over one port in sixteen is to be stepped, they are stepped in order of their numbers | -18%, -20% | -14%, -20% | Yes |
| The unfinished ports are a set of bits, so a status needs no sorting | The sort was 7% of the live profile. The benchmark's moves settle too soon to show it | With the next two rows, no change | Yes |
| Fetching the port that a move will displace ahead, when it is stepped | +2%, +3% | | No |
| The same, when it is commanded | None | | No |
| Huge pages for the agent | Not measurable here. Live on duplex `shift`, a p99 of 22.0 ms with and 21.2 without | | No |

The two that fetch ahead are in [a patch](paths/fetching-rivals-ahead.patch). I had expected most from them, since `unsettle` stalls on its first load. But four lines a move are on their way already, and more probably only queue behind those.
Order helps most where the device and the hosts inherit it: preparing and confirming fell by 25 to 35%, and the command phase, which must follow the leader's order, not at all. Batches of 32 are unchanged.

**Live,** both builds at once on that trace, three times: our own code took 1.84, 1.60 and 1.48 µs a move before, and 1.66, 1.31 and 1.21 after. With the kernel and TLS, it went from 3.2, 2.8 and 2.6 µs to 3.2, 2.5 and 2.3, which includes starting up.
So a burst of 12 ms should now take 10 or 11. No quiet run has checked that.

**What is left.** No function has more than a tenth. Changes that came from the leader in order of their senders would give the command phase the same gain.
With emulated traffic, `GrantAudit` and its allocations take as long as two of the mover's four phases, after the messages have left, and so delay the next input.
