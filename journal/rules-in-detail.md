# Rules in detail

These are the exact rules and constants of 0.5.0 at `cbb41a8`, which the manual gives only in outline. [manual.md](manual.md) says why.
This page is a record, and is not kept in step with the code. A *flight time* is the dark time plus 2 ms.

## Imports

### Traffic recorded twice

Records with the same addresses, protocol and ports are one connection.

| Case | Rule |
|---|---|
| Several exporters saw it, or one did in two directions (`dir`, `flow_direction`) | The one that saw most bytes counts for the time that it saw it, give or take 2 s. The others count only outside that time |
| The file names no exporter | Records that overlap are taken to be from different exporters, unless they share a start and each reaches further. Records with no duration all count |
| One exporter's record covers its earlier ones | It adds only what they have not counted, in the time that they have not covered. If the exporter's counts ever fall, they are increments. Otherwise they are taken as running totals, with a warning. `--counters totals` or `--counters increments` settles it |
| Several exporters sample one path | Small flows are overstated, with a warning. Name exporters in the map |

### Mirrored bytes

If an exporter has two or more records, and the reply bytes equal the request's in all of them, they are taken for a copy. The import
makes no replies from them, and warns.

### Missing and wrong times

One record from an exporter with a wrong clock would stretch a trace of seconds to weeks, so the import stops:

    flows.csv:3: the record starts 49.7 days before the rest of the recording, so its time is wrong; such records: 1 of 2

| A record that | Is |
|---|---|
| Has no start: empty, 0, `0000-00-00`, or in nfdump 1 January 1970 | Placed at its end, or else at its time of receipt |
| Has no end | Taken to have no duration |
| Ends before it starts, cannot be read, or holds over 100 Tb/s | Malformed |
| Lasts longer than `--max-gap`, or lies that far from the part of the file with most records | Malformed. The gap is a day by default, and at least 600 seconds. `--format trace` allows any |
| Has a local time in an hour that comes twice, where European, North American or Oceanian clocks go back | Refused if the times step back, or else kept with a warning. Export with `TZ=UTC`, and give `--utc` |
| Ends over 50 minutes from its receipt, follows 10 minutes of silence, or comes from a clock 10 minutes from another exporter's | Kept, with a warning |

A time with a zone, such as `2024-05-01T04:00:00+02:00`, is converted.

## Generated traffic

### Synthetic traffic

A *hot spot* is a pair that is due one to four circuits for 100 to 500 ms. Some ToRs get far more than others, by a Zipf law, or by
`--weights FILE`, a CSV of `src`, `dst` and `weight` (or `pdf_num_bytes`) that is repeated to fill the fabric. Beside its hot spots, each ToR sends eight small streams and,
from 50 ms on, 10 links' worth of background to all ToRs.

| Shape | Traffic |
|---|---|
| `drift` | Hot spots that come and go one by one: 6 circuits due per ToR on average, 12 at most |
| `shift` | The same, but all move at once |
| `squeeze` | 11 on average and 14 at most, a fifth moving at once, over 21 links of background |
| `overload` | 12 on average and 24 at most, more than a ToR has ports |
| `noisy` | `drift`, with rates that change by about 17% every 2 to 12 ms |
| `ramps` | `drift`, with rates that climb and fall over 10 to 50 ms |
| `bursts` | `drift`, plus 30 bursts a second per ToR, of 0.5 to 8 ms |
| `uniform` | About 15 links of background, and small streams |
| `flows` | 100 flows a second per ToR, of 100 kB to 4 GB |
| `incast` | Twice a second per ToR, 16 to 64 ToRs each send it 1 to 16 MB |
| `training` | Jobs that repeat their phases, and their notices |

The regular patterns take `--width` and `--pair-gbps`. Width times ToRs may be 8,388,608 at most.

| Shape | Width | A pair, in links | Traffic |
|---|---|---|---|
| `alltoall` | 64 | 0.6 | Steady, within each group |
| `collective` | 64 | 1 | The same, as one flow of 80 ms a pair: 1 GB |
| `warm` | 16 | 0.45 | Steady, to that many peers, over 28 links of background |
| `flap` | 6 | 1 | Two sets of peers in turn, every 24 ms or `--period-ms`, over 26 links |
| `fanin` | 400 | 0.025 | Steady, from that many ToRs to one |
| `fanout` | 200 | 0.15 | Steady, from one ToR to that many |

### Training workloads

`trace generate training` splits the ToRs into jobs of 16, 32 or 64, or of `--width`. A job repeats 4 to 6 phases of 60 to
120 ms, with gaps of 15 to 40 ms, and each length varies by 2%. In a phase each of its ToRs sends to three or four others,
on one to three circuits each. `--rough` takes any of these:

| `--rough` | Effect |
|---|---|
| `stragglers` | Phases vary by 10%, gaps by 20% and each ToR's start by 5 ms. In one phase of five, one ToR holds up its job for 10 to 80 ms |
| `restarts` | After one phase in 25 the job stops for 200 to 800 ms, and begins again. One time in four another job replaces it |
| `short-gaps` | Every other gap lasts 1 to 8 ms |
| `lookalikes` | About every 400 ms, a one-off phase of two peers a ToR runs beside the job. The rest of the job's traffic is as without it |
| `changes` | The job has new phases after 2 to 4 rounds |

`--notices FILE` announces each of the jobs' rows 30 to 60 ms early, with its start off by up to 2 ms and its size by 10%.
With `--bad-notices 0.67`, that share of them name the wrong receiver, come late, or give a start 130 to 300 ms after the true one.

## Rehearsal and results

### Faults

Each action of a faults file takes effect at its exact time. A kill loses the writes that have not synced, and peers learn of
it a hop later. A pause holds messages and timers. Isolation loses messages without notice, except those of the servers and the recorder.

### Idle time

A rehearsal skips the stretches in which nothing happens. Results keep the trace's times, and `idle_ms_skipped` says how much was left out.

| After | It first plays on for at least |
|---|---|
| A row or a schedule step | 1 s, or longer if the fabric's periods are slow |
| Traffic that the planner could learn from | 7 s, or 69 s if it is heavy enough to be a job's; unless `learning = "none"` |
| Anything, if there are faults | 10 s and three leases more |
| Traffic that gets no circuit, if there are over 60 such gaps | Less, down to a millisecond or two |

If the fabric turns out to be at work where time was skipped, the rehearsal starts again and skips less. Results are the same as without skipping, with two exceptions.
Jitter and lost reports are drawn anew. And after the short gaps of the last row, periodic work resumes in another phase, which moves a few flows by microseconds and a few percent of the bytes to another path.

A long row is played in full, however slow its rate. For such a trace, fit `--tors` to it, or cut out the part that matters.

### Comparing

Each measure in turn puts out the candidates that trail the best by more than its margins:

| Measure | Margins |
|---|---|
| Bytes dropped or refused | 2%, and 0.001% of the trace |
| Flows that never finished | 2% |
| Flows' completion: the geometric mean of p50 and p99, each plus 0.5 ms | 2% |
| The slowest flow | 5%, and 0.5 ms |
| Mean queueing delay | 10%, and 20 µs |
| The fullest buffer | A tenth of the buffer |
| Missed share; this and the next two only among fabrics with the same spines | 5%, and 0.005 |
| Needs never met | 10%, and 0.1% of the needs |
| p99 retarget time | 5%, and 1 ms |

If several are left, `tied` in `comparison.json` lists them, and `best` is the one with most buffer to spare. Capacity shows which can carry more.

### Files

A command replaces only what it can tell that Heliostat wrote. It refuses a folder in which it would replace one of its inputs, a file of
yours or a result that you edited, and one in which another run is writing. A single `--out` file is replaced only if it is empty or begins
like what the command writes. It appears only when complete, so a failure leaves the old one. Links are followed, but a folder is not created through a link that leads nowhere.

## Guesses and notices

### Guesses

Both kinds of knowledge become a *guess*: that a pair will soon want so many circuits. A guess takes only free ports and
idle circuits, and waits if there are none. It never breaks a circuit that carries traffic, and a pair with traffic takes
its ports at once. Only the `adaptive` policy acts on guesses.

| | A guess opens | And lapses |
|---|---|---|
| From a notice | 48 ms before its start | Half its duration after its start, and no sooner than 48 ms |
| From learning | 48 ms before the predicted start, plus a sixteenth of how far ahead that was predicted | 48 ms after it, plus a quarter of how far ahead |

48 ms is four flight times, so it grows with the dark time. The additions are 1 s and 2 s at most. A guess
closes as soon as its traffic comes.

### Learning

Each replica keeps the latest 256 bursts of every ToR. A burst begins when a pair comes to want more circuits. Standbys
learn too, so a new leader predicts at once. A replica that restarts learns again.

| `learning` in `[planner]` | Predicts | Suits |
|---|---|---|
| `sequence` | What followed the present phase in its last five rounds, timed from that phase's end | Jobs with stragglers and restarts |
| `period` | That each pair comes again after its own period, once two periods agree | ToRs that several jobs share |
| `both` (default) | By sequence, and by period at ToRs where the sequence foresees under 90% of the bursts | |
| `none` | Nothing. Notices still work | |

### Confidence

Every guess is checked against the reports, whether or not it was acted on. The controller acts only while at least 67%
of a source's recent guesses were right. Old results count half as much after each second of activity.

- Each job has its own record, and starts as if it had been right about 16 circuits. A job that has lost trust regains
  it by going on sending notices that come true.
- A new name is trusted only as far as other new jobs' first notices came true at the same sending ToR.
- A transfer shorter than 4 ms gets no circuit and no verdict. Notices that follow each other count as one transfer.
- A learner starts with no trust. It earns it for each ToR, and separately for predictions that one, some, most or all
  of the earlier rounds support. Traffic that comes far from the predicted time earns nothing.
- A notice that arrives after its traffic has begun counts as late, and costs no trust. Nor does a withdrawn one.

### Limits

- A gap shorter than the dark time is hidden only as far as the ToR has ports for both phases at once.
- Under heavy load, small pairs earn circuits and take the ports that fall free between phases. Guesses then find few.
- The first phase after a restart or a change of pattern cannot be learned. Only a notice covers it.
- A round is learned only if it has fewer than about 180 bursts at a ToR. A ToR that wants no circuit for 66 s starts afresh, or for 5 s if its
  bursts have added up to under 16 flight times of one circuit.
- Learning ignores pairs below `threshold_percent` of a link, even when load has lowered the bar for a circuit.
- One source has at most 64 open guesses at a ToR, and all together 256.

### With a trace

- The controller never hears of a row before `notice_us`. Rows that fall due within 1 ms share a message, so it may hear 1 ms later.
- A row that starts far ahead is held back until half a second before its start, or longer with slow optics. The
  controller would not act on it sooner, so a file of any length fits the limits.
- Rows of no bytes, to their own source or to `*` name no circuit, and are ignored. A row counts for its first 24 hours.
- `capacity` multiplies the notices' bytes with the trace's.
- `replay --host` sends the notices whose source is on that machine. `replay` needs `scheduler.pem` or `operator.pem` for them.

`notices` in `summary.json` counts the rows `told`, and those of them `lost` to a quota or for want of any replica.

### Failures

Notices go to every replica and stay out of the log. They survive a change of leader, and are taken even while there is
none. Replicas keep them in memory, and each asks another every 100 ms for any that it has missed, as after a pause or a
restart. They are lost only if all replicas that took them restart together.

## The planner

### The bar

A pair wants every circuit that is worth at least the *bar*. On an idle fabric that is `threshold_percent` of a link. It falls with the
load that planned circuits leave, in the fabric, at the sender or at the receiver, whichever is highest:

| Load | None | 30% | 60% | 85%, or a standing queue |
|---|---|---|---|---|
| Bar at 4,096 ToRs, Gb/s | 50 | 33 | 15 | 1.6 |

A receiver's static links count only as far as its senders overflow their rotors. At a ToR whose traffic is predicted,
the bar stays at an eighth of a link or more.

### Pairs that pause

A pair that stops and starts within eight flight times is reported with the share of the time in which it sends, and its worth is scaled by
that. So two sets of pairs that take turns quickly both keep their circuits.

### The front and the advisers

Each ToR's newest row replaces the last in one slot. The *front* then prices that ToR's ports, and serves pairs over the threshold, heaviest
first. It takes a spine that is spare at both ends, or else shifts one circuit to make one.

The *advisers* follow in slices of about 0.1 ms, and wait out a burst. They keep the loads and bars, and serve what is left, light pairs and guesses:

| Move | When | Costs |
|---|---|---|
| Evict | The circuits in the way are light enough | Their worth; half, if much heavier pairs wait for the ports that it frees |
| Chain | Each end has room, on different spines | A fifth of each shifted circuit's worth, or double if it is just being lit. At most three lit circuits shift |
| Trade | Two pairs wait, one for each end of a circuit | That circuit's worth, and one shift |

A move must gain 40% more than it costs, or as little as 10% while demand holds. Live, the planner and the forecaster each have a thread.

### Hold-down

| Where | A move waits |
|---|---|
| Recent needs were shorter than a flight time | Up to a quarter of one for spare ports, and a whole one to take traffic dark |
| An adviser breaks a busy circuit | At least 0.4 ms, for other ToRs' reports |
| The sender's pairs usually end too soon to repay it | Until the need has outlasted them by half |
| It gains under 40% | Up to 16 flight times, if it undoes older circuits |

### Idle circuits

An idle circuit saves a dark time if its pair returns. An empty port saves a new pair the commit.

| An idle circuit | Is |
|---|---|
| Whose pair keeps coming back within 64 flight times | Kept, and the last to be taken |
| That is not nearly lit | Called off at once |
| Any other | Disconnected after 2 ms, or six flight times if many stopped together, but only as new needs use ports |

For 64 flight times, a light pair takes a heavy pair's idle port only if the other spines cannot carry it.

### Schedules, pins and faults

Schedules and pins are staged under every policy, paused or not. Changes that would displace a pin are skipped. The policy may take a scheduled circuit once it is lit.

| Condition | The policy | A schedule |
|---|---|---|
| A ToR's reports are stale | Builds nothing from or to it, and keeps the circuits it sends on | Waits for the deadline |
| They have been stale for a lease | Lets any need take its circuits' ports | The same |
| A switch has stalled | Keeps its lit circuits, and places the others elsewhere | Waits |
| A spine is out of use | Replaces its circuits on other spines | Waits, but disconnects |
| A circuit is stuck behind a release | Serves the pair on another spine | Goes on |

## The control loop

### A turn of the loop

Messages are *control* or *bulk*. Frames, arrivals, records and operators' requests are bulk. A process reads at most 256 KiB
from each socket, handles control, ticks, and writes control first. Bulk gets 100 µs of a turn in which no control
waits, or of every turn once it has waited 2 ms; after 20 ms it is all taken. A node may also write in the middle of its tick:

| Node | Order of its tick |
|---|---|
| Leader | Commands for what has committed; appends; prepares; then operators, accounts and snapshots |
| Follower | Writes and acknowledgements; then applying |

When one machine runs 2,048 ToRs or more on 22 to about 48 cores, each replica and the planner keep to a core. Emulation, feeders and
collectors share 40% of the others, and the agents have the rest. A thread leaves its cores for a while if it is crowded there.

### Preparing a move

The leader does not wait for the commit to begin. As it proposes a stage, it sends each switch a *prepare*: the circuits that the
stage will connect. A prepare is a hint and no epoch. Nothing is lit or goes dark because of it.

| In the switch's committed matching | The prepare | The circuit is confirmed |
|---|---|---|
| Both ports are free | Turns the mirror at once, with the light blocked | When the dark time is over and the command has come. The commit costs nothing |
| A circuit is in the way | Asks for its release. It stays lit | One dark time after the command and the release have both come |
| An earlier stage, not yet committed, frees the ports | The same, and turns the mirror when that stage's command comes | One dark time after that |

The switch obeys a prepare only under the highest token that it has had in a command. It undoes one when a command connects
either port to something else, when a newer token comes, or after `stuck_after_ms`. A circuit that was released for it is then
confirmed again, so a failed commit can cost a ToR the use of a circuit for that long. While a commit is that late, the leader
sends no more prepares.

Blackouts are not prepared. Without `overlapping_moves`, a prepare only asks for releases. `prepare_moves = false` in `[control]`
turns prepares off.

### When a node stalls

A paused process or machine breaks no connection, so it is noticed by its silence.

| Node | Noticed by | After | Then |
|---|---|---|---|
| Collector | Each of its hosts | Three report periods without an answer: 30 ms | The host sends all its rows to the next collector, to which it keeps a connection open. It returns when its own answers |
| Demand-aware switch | The leader, while the switch has moves to make | Half a period of silence, and then a heartbeat unanswered for a period and a half: 20 ms | Circuits that have yet to light there are placed on other spines, and no new one goes there until it answers. Lit circuits stay |
| The same | The leader and the hosts | `quiet_after_ms` | Its lit circuits are replaced too |

On a slow network the first two waits grow, to a quarter of `stale_after_ms` and of `stuck_after_ms` where that is longer.
At most a quarter of the switches count as stalled at once, and the leader logs each.

### The route of a report

A host sends urgent reports at most twice in `batch_us`. With a packet budget it keeps to its collector's pace if that is slower: once in
about 1 ms on 128 machines. A burst, in which a quarter of the host's ToRs have changed, does not wait.

A collector's answer tells its hosts who leads. A report that misses the leader reaches it through the collector within a period and
a half. On the straight route, a host whose collector has not answered for two periods sends the leader its periodic reports too, so
planning goes on while it looks for another collector.

`build/intake_bench` prints what a row costs the leader's loop.

### Pacing

With a packet budget, frames that come faster than a connection's rate share a write. The rate divides 85% of the budget
among the connections of the busier end, in bursts of up to 8. Each connection also times its round trips, and slows to as little
as a third of its rate while packets queue. Clients are not paced.

## Storage

### At boot

| Found | Result |
|---|---|
| Broken records that no later one calls durable | Dropped, as a power cut tears only unacknowledged writes |
| Any other broken record, or a broken or missing file | The replica is *damaged*, and the leader repairs it. If half of the voters are, an operator must restore files or force a resume |
| Another version, or another cluster's id | The replica refuses to start. The id follows from `ca.pem`; `replica adopt` changes it |
| A log of 0.3.0 with one voter | It leads only after `replica adopt`, as it could be a backup of a cluster that has grown |
| A log of an earlier format that goes further than the one the others upgraded from | It is from another history, so they ignore each other, and `status` says so |

A failed write stops the replica. While a write is a second overdue, the replica neither leads nor votes. An idle log is written once a second to find that out.

### Changes of membership

An old disk holds an old membership. These rules leave one of its voters with a newer log, and that one refuses to elect anyone.

| Rule | Prevents |
|---|---|
| A cluster grows to at most twice its fewest voters: three to six, five to ten, and one not at all | The first voters electing a leader from backups, as a minority |
| A spell with one or two voters does not count, but those need `force-resume` after a power cut | The same, after five were forced down to one and grew back |
| Until a second entry ends a change, the former voters decide jointly with the new | A change that few know of, or that never committed |
| Growth waits for each earlier voter that has not stored the end of its membership | Three growing to five while one is down, and the other two going back |

`heliostat cluster clone` goes further, with new credentials. If 0.3.0 more than doubled a cluster, `resume_risk` in `status` asks for a clone.

## The rate model

### Relays

Transit comes before a ToR's own traffic. A relay keeps four slots' worth for each next hop, and drops the rest as `buffer_overflow`, which is
counted against the destination. Frames come too late to tell a relay its load, so it is worked out in one of two ways.

| | Up to 256 ToRs in rehearsal, and 64 live | More |
|---|---|---|
| Hosts tell each other, through one switch | Every pair's rate beyond its circuits | Their mean load on relays |
| Capacity is that of | Each rotor and static link | Each ToR's uplinks and downlinks of a kind, pooled |
| A receiver's load is averaged over | 31 µs; up to 5 ms while very much changes | `frame_period_us` |
| Queues are settled | About 7 ms late, once all hosts have told | At once. Frames correct the mean over six hops' time |
| Checked against | The packet engine | Closed forms |

### Flows between servers

A flow that names its servers also shares their links equally with their other flows. A server's link is
`servers_gbps` divided by `servers_per_tor`, and at most `link_gbps`.

The authors of Opera (TritonNetworking/opera-sim, University of California) publish packet-level completion times for 648 servers at 1% load.
With `tors = 108`, `link_gbps = 10` and `servers_gbps = 60`, the median flow of 100 kB to 15 MB took 0.96 to 1.01 of their time in 0.4.0.
Larger flows took 0.64, since theirs run well below the link's speed.

### Frames

| Frame | Stands for | The switch checks |
|---|---|---|
| Circuit | One circuit, for a frame period or a few | That its span lies within its grant, and the link rate |
| Rotor, static | A piece of one pair's traffic, on one hop | That the spine joins the two ToRs |
| Spread | One host's `*` traffic | That it is a rotor |
| Probe | One packet with up to 4,096 bytes of payload | The hop, as above |

A frame that fails is dropped as `dark_link` and counted in `dark_link_packets`; one that is too large, as `over_capacity`.

A grant begins with its confirmation. It ends with the release, the host's next session, the end of the lease or a move of the mirror,
whichever is first. Spans are by the host's clock, so a late frame gets the same verdict as a prompt one. The switch can miss a start that
is early by one hop plus about 1 ms. Frames on a circuit that a device's fault has cut are dropped as `switch_down`.

A host sends each spine one message a period, and a spine each host. Receivers charge bytes to the periods in which they were sent, so
a late frame is no burst. Each message states how many bytes went before it, so the loss on a broken link is counted exactly.

### Grain

Large clusters, and hosts of 64 ToRs or more that fall behind their feed, cut traffic more coarsely. Bytes and demand stay exact.

| In frame periods | Usually | From 4,096 ToRs or 16 hosts | Behind by 5.5 ms | By 22 ms |
|---|---|---|---|---|
| Queues are settled each | `arrival_period_us` | 3, while a ToR has room | 2 or more | 4 |
| A circuit's frame spans | 1 | 3 | 4 | 8 |
| Rotors and demand-aware spines get a message each | 1 | 3 | As before | As before |
| A tiny, steady pair gathers for | 8 | 24 | 32 | 32 |

### Feeding a host

`heliostat replay` and `heliostat ping` send a host the `IngressRequest` messages of `src/protocol/ingress.h`. A feeder sends the bytes that reach each
ToR in each step, and the times at which rates change. It runs ahead, and the host shows its agent each read only when its time has come.

A live host of 16 ToRs or more, unless it is behind a gateway, runs its agent and its emulator on a thread each. The emulator follows the agent, and may fall
behind. That ages only the queue depths, and the flows with no duration, that the agent sees.

A byte is accepted once it is acknowledged, and nothing is sent twice. After `lease_ms` without an answer, the feeder counts its traffic as refused.
`replay` waits 5 s more for a silent host, and then prints how many of those bytes are `unanswered`.

### What it simulates

The engine shares the fabric's settings, matchings and static routes with the rate model, and no forwarding code. Its results are repeatable.

- **Links** store and forward, with no propagation delay. A packet starts only if it will finish before the dark.
- **A rotor slot** takes packets relayed for its peer, then packets for the peer. The rest goes in turn to queues that hold more
  than their direct paths carry in a cycle.
- **A static uplink** takes transit first. Then it takes from those same queues: flows and pairs with no slot always, spread traffic
  that is two cycles behind, and the rest once the ToR is a slot of all its rotors behind.
- **One buffer** holds all of a ToR's queues. When it is full, the longest loses its newest packet. A transit queue drops
  beyond four to five slots' worth.
- **Flows** have an ideal transport. Receivers grant packets to their sources in turn, and a flow yields to queues on its way.

## Recording

### Circuits and stages

A circuit is up from when its ToR installs the confirmation until it releases it or its lease ends. If the host dies or the run ends first,
it is up until the host's last answer.

Stages come from the leader, or else from the other replicas. Their times are corrected for the proposer's clock, which the polls
measure to within a round trip. If the proposer never answered, the time is when a switch first applied the stage.

| If | `schedule.jsonl` has | Warning |
|---|---|---|
| No replica reported a stage | What the switches applied. Each keeps up to 8,192 commands, and must report within 10 s | `has epochs 4552 to 4553 from the switches alone` |
| No switch reported it either | Nothing, until a switch is next sent its whole matching | `lacks epochs 17, which no node reported` |
| A forced resume gave a stage up | That stage, and at `clear-halt` one that restates every matching | None |
