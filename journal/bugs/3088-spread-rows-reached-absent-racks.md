# 3088. Rows to `*` were delivered to absent racks

**Found by** a model that tested rehearsals and imports.

**How it showed.** With 8 racks of 32 installed, `capacity` gave 4.36 for rows to `*`, and 1 for the same bytes in named pairs.

**Cause.** Each engine divided such a row by all the other ToRs, in many places.

**A first fix, taken out.** The trace was rewritten, with a row for each installed receiver. That could not serve `replay`, rows that wait or large traces, and it caused [3108](3108-spread-rows-passed-for-named-pairs.md).

**Fix.** `InstalledTors` says who receives such a row: every ToR but those that the fabric lists as absent and that are still drained. Senders, spines, receivers, both rotor solvers, the fast engine and the packet engine all ask it.
It follows the drains, so a rack gets its share once it is undrained, also in a standing cluster whose file still lists it.

- A spine knows no drains, so a host names the absent racks beside its spread frames.
- A flow to `*` keeps its receivers while its source has any such flow, and its end says how many parts it had.

The first fix counted an absent rack as installed if the trace named it. A standing cluster cannot know the trace, so that rule went: such a rack sends and receives its named rows, and gets no share.

| 60 racks of 160 and 16 rotors, Gb/s each | The rate model drops | Packets drop |
|---|---|---|
| 480 | 0 | 0 |
| 600 | 4.6% | 6.1% |
| 1,000 | 42.8% | 42.7% |
| 700, with 8 static spines | 9.1% | 10.2% |

**Cost.** One more byte in each message of frames, note of flows and end of a flow, and the ranges of absent racks beside spread frames.

**Tests.** `tests/e2e/test_partly_built.py`, and the replay in `tests/e2e/test_absent_tors.py`. Those of a row that waits and of the replay were seen to fail on the first fix.
The first fix's test asked for the very bytes of named pairs, which only a rewrite can give: circuits are lit for named pairs, and never for a row to `*`. It now compares the two without circuits, on three fabrics.
