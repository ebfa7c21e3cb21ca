# A record is complete, or has no score

## The problem

A score compares the trace with the circuits that were recorded. If either side is not what really happened, the difference
is charged to the planner. Version 0.3.0 did that in four ways, and three of them gave no warning:

| Case | What 0.3.0 said |
|---|---|
| A second `replay --at` waits while the first is recorded | "143,748 never met" on 128 machines |
| The feeder, or the host, is stopped for 0.8 s of a 2 s trace | 32, or 12, of 112 needs never met, and exit 0 |
| 200,000 flows end at one instant | 68,928 unfinished, 32 impossible circuits, "promise 2 was broken" |
| A `gather` waits while another replay plays | Twice the trace's bytes, under a warning that did not name the cause |

Events were numbered already. What was missing was any tie to a run, and any consequence of a gap.

## Tying a record to its run

A host kept one start time, which the latest feeder overwrote as it said hello. It now keeps a start and a byte count for each
feed, and a poll names the feed. The name is the start instant, which `replay` and `gather` are both given, so no flag was needed.

Stamping each event with its run was the first idea. It fails for circuits, which belong to the fabric and may outlast many
replays. So circuits are timed from the feed's start, and the counts by feed show whether anyone else sent traffic meanwhile.

The last case of the table turned up while reading the code for the first. The baseline was the first poll, however long before the
start. It now moves on until 20 ms before the earliest start that any host names.

## Not losing events

| Option | Outcome |
|---|---|
| A larger log | Only moves the limit, and every busy host pays for it, recorded or not |
| A large log while any recorder polls | A rehearsal would keep a minute of events that it has read already |
| Slow the host down until it is read | The recorder would change the time that it measures |
| Keep what each reader has yet to fetch | Chosen. It costs memory only during a flood. It is bounded at 4 million events, and ends 10 s after a reader's last poll |

The false broken promise was a fault of its own. After a gap the recorder ended the lit circuits, then adopted them again with their
first `up_us`, so each overlapped itself. An adopted circuit now starts where the ended one stopped.

## Stopped processes

Unanswered polls cannot tell a stopped host from a slow link or a stopped recorder. So the host reports it: a deadline that it
missed by 50 ms is an event. For a feed it keeps the longest delay, and the largest jump in delay between two batches.

One limit would not do. Starved cores delay a process by tens of milliseconds, and that is a true part of a live run's times; a stop
of 0.8 s is not. So 50 ms, the shortest need, warns, and a stop of 500 ms voids the score. Both are judgements and not measurements.
A delay that creeps up under overload only warns.

Scoring around a stalled host was rejected: the figure would look whole, and a host is the receiver for many other pairs.
A host restarted from outside also voids the score, as the recorder cannot know that it was meant. `--faults` says so, and keeps it.

## Slow links

An unanswered poll was repeated after 100 ms, every copy was answered in full, and every answer started another poll. In a model of a
link that carries 10,000 events a second, 0.3.0 asked for 425,984 events in 6 s and read 8,192 of 50,000. After 100 s it had read 24,576.

Backing off would only lessen that. An overdue poll is now followed by a probe that asks for no events. Connections keep order, so
if the probe's answer comes first the poll was lost, and only then is it repeated. The same model carries 50,000 events for 50,000.
Three other copies went too: a minute of history at first contact, the stages of four followers, and the totals by ToR at every
poll of the drain. None of this was measured on a real slow link.

## Huge rows

A row's rate fits in 64 bits, but 116 of the largest on one pair do not, and the scorer crashed. With that mended, the same trace "delivered" 106 TB
from a burst of 1 µs: the feeder carried what one step could not hold into the next. That excess is now dropped as it is accepted.
