# Switch drivers

## The problem

The agent called `Optics::connect` and confirmed the circuit when a timer ran out. A real device answers later, from
another machine, and can say no. It also outlives its agent, whose restart used to darken the spine.

## One view of the device, above the driver

`SwitchDriver` has two calls: apply a batch, and poll for news. All recovery is in `DeviceView`, above it, so that the
fault simulation runs the code that a gNMI device gets.

| After contact returns | Result |
|---|---|
| Take what the device holds as the truth, and let the mover rebuild | Rejected on paper. The mover finds the circuits in its way by that matching, so after a reboot it would give away the receive port of a ToR that had not released. One ToR that was cut off would also delay its own repair by a lease |
| Keep what was asked for, and ask again | Chosen. Each port was set only after its release, so repeating a setting is always safe and needs no ToR and no leader |

Only the first contact of a boot adopts. It keeps tuned circuits, since a ToR may hold a lease on any of them, and removes
the rest, which include prepared mirrors. Confirming an adopted circuit needs admission but no wait; moving one needs the
wait for old leases. So an upgrade darkens nothing, but ToRs do stop sending from the broken session until the admission.

An agent that loses contact recalls its circuits. Keeping them suits a restart of the gNMI server, but during a reboot of
minutes it would send traffic into the dark, and the agent cannot tell the two apart.

With the default settings, rehearsed p50 and p99 at 4,096 ToRs were the same before and after the agent moved to the driver:
11.12 / 11.82 ms on `drift`, 11.43 / 14.58 on `squeeze` and 12.96 / 13.72 on `shift`.

## Which "tuned" counts

Notifications and Sets are separate calls. After 1A-2B, 1A-3B, 1A-2B, a late "tuned to 2B" would confirm a dark circuit. The first
driver counted a status that was stamped after the port's previous Set. It passed every test, because the emulated device shared its
assumptions. SONiC's source shows that it never stamps a Set's answer, answers before the hardware acts, and serves state from a
table that one prototype refreshes once a second. So only the order of a port's states can be trusted.

| Option | Result |
|---|---|
| Timestamps | SONiC has none that can be compared |
| Keep a list of unshown settings, and drop those that a report has passed | On paper: after none, 2B, none, a server that merges shows nothing, and 2B can never be confirmed again |
| Believe "connected to the new peer" once it has stood for a dark time | A guess about time. Wrong where the peer comes from the configuration and the hardware is late |
| Change a port only once its last peer has shown. If a move never shows dark, make it again, and from then on break first | Built. It passed eight sets of habits, and confirmed dark circuits with `peer-first` and `acts-late` together: the peer showed at once, so the hardware could be several steps behind |
| The same gate on the peer, and a second on the status: open a port only after its last light has been shown to end | Chosen. It has no learned mode, and is shorter |

Waiting for dark would cost a round trip on every eviction. So the port turns to its new peer blocked, and is opened when the old light
has gone, which is well within the dark time. The price is one more entry in a Set, and two polls on a device that polls.

## A slow Set

SONiC checks the id on entry, and an empty Set takes no write lock, so the claim did not wait for a Set that was under way. The first mend was a
second Set that writes. That is not enough by itself: the Set has then landed, but the state does not show it for up to a second. So the agent
also reads the configuration, and adopts only where the two agree. An agent never overtakes its own Set either: it gives up the contact at the
timeout, but waits for the answer before it claims again.

That left a Set that waits between the check and the lock. With a password, every call logs in over SSH there, with no time limit. The habit
`late-sets` showed the new agent adopting a circuit that then moved. It also showed a second way in, with no dead agent: a connection that breaks
under a Set.

**No client can shut such a Set out.** In sonic-gnmi `5ec1c20` and sonic-mgmt-common `f71cf82`, the handler never looks at the call's deadline or
its cancellation. Deleting what is absent succeeds, and updating what is absent creates it. Neither draft of the OCS model has a `must`, `unique`
or leafref, so no entry can make a transaction fail because of what a later agent wrote. Now take two runs: in one the old agent dies just before
it sends a Set, and in the other just after. Until the Set lands, the new agent sees the same in both. It must confirm circuits some time in the
first run, so it does in the second. Promise 1 therefore needs a bound on a Set's life. That bound is `timeout_ms`, and is the operator's to state.

| Option | Verdict |
|---|---|
| Name cross-connects after their agent, so that a late delete misses | A late block names only a port. An adopted circuit would have to be made again under its new name |
| Put a rule in each Set that refers to a table which the next agent deletes | A true fence, by the leafrefs of SONiC's ACL model. But it makes real ACLs, on a switch that may not have that model |
| Announce each Set's ports in the Set before it | The new agent could use the other ports at once, but every move would take one more round trip |
| Wait out the bound at every contact | Right, but a rolling upgrade would idle each spine for 5 s, and so would a restart of the gNMI server. It is the fallback for a device with no label |
| Keep "a Set may be under way" in a file | Wrong once an agent has run on another machine |
| Keep it on the device, as a mark in one port's label | Chosen at first, and dropped for [bug 404](bugs/404-unmarked-device-skipped-the-wait.md). Like a file system's dirty bit, it is set before the first change and cleared at an orderly stop. Moves cost nothing more |

Clearing the mark while idle would spare an idle agent's crash the wait, but the first move after a pause would pay a round trip. A Set that
outlives the bound is still noticed, as a move that nobody asked for or a light that ends, and its circuits are recalled.

## Silence

A frozen device left its agent answering the leader, so needs kept going to it. A fixed limit cannot serve both a device that answers in
1 ms and one that polls each second, so the limit is `stuck_after` plus four times the usual wait. SONiC's database client has no
heartbeats, and a sampled path on the same stream would mix old values among new ones. A stalled stream is found by reading the state through a second subscription
after a quiet second. Reconnecting took 6 to 9 s because nothing polled gRPC's channel; each attempt now makes a new one.

That was not the whole cause, as the first timing showed. The pause between attempts doubled up to 5 s whenever a contact had been short, to spare
a device that refuses us, and so also for one that flaps. It now stops at 0.5 s. `build/gnmi_bench`, from the start of a 4,096-port device's
process until contact, mean of 8 on a loaded machine:

| The device was away for | 25 ms, again and again | 2 s |
|---|---|---|
| Pauses up to 5 s | 2,066 ms | 998 ms |
| Up to 0.5 s | 411 ms | 147 ms |

Keepalives go out after half of `timeout_ms` of silence, and at least 2 s. SONiC drops a client after three pings within 20 s of each other with no answer from it
in between, which only a Set that is overdue brings about. That counts as a connection that breaks under a Set. A fixed 2 s was bug 265.

## What a move costs

`build/gnmi_bench`, on a machine at a load of 50, mean of 100, in ms beyond the dark time. The only change between the rows is that Sets are encoded
by hand, with large HTTP/2 windows; libprotobuf made about ten objects of each path.

| Lit ports that move together | 1 | 64 | 256 | 1,024 |
|---|---|---|---|---|
| libprotobuf | 1.4 | 2.6 | 4.2 | 11.4 |
| By hand | 1.5 | 1.4 | 3.5 | 6.1 |

What remains is flat: about 4.5 us for a move's three entries and two rows, spread over text paths, JSON and copies. A burst of 1,500 moves on a spine
cannot come within 2 ms that way. One update for a whole list would be far cheaper, but was not tried, since no real server was at hand to accept it.

## The whole loop behind gNMI

At 4,096 ToRs, `drift` gives each spine about 1,000 small Sets a second. With 16 devices on the same 32 cores, its p99 was 39 to 53 ms against 20 without, on a
noisy host. Every hop grew, even those that touch no device. A profile showed about 7 more cores, mostly in wake-ups and in cold caches inside gRPC, and
not in any one function. The slow needs came in stalls of one spine for 5 to 15 ms: the driver's threads had inherited the cores of the emulation.

| Change, each on top of the last | p99 of `drift`, ms | Without gNMI, in the same minute |
|---|---|---|
| One thread at each end, on a completion queue. Whoever finds a Set due sends it. Disconnections, and openings of mirrors that still turn, wait up to 2 ms for the next move | 20.9 | 12.5, 12.8 |
| Tried: those threads on any core; on the emulation's and switches' cores; agent and device on the agent's core, two spines to a core | 18.3; 19.1; 20.3 | The same |
| A core for each spine's agent and device. The device sends news of dark ports with its next light. gRPC's smallest stack | 15.0, 16.4; on a noisier host 20.0, 21.0 | 13.3, 12.2; 12.3, 13.5 |

The parts of a row were not timed alone. The host's noise is as large as most of these effects, and each figure is one run of 2 s.

| Tried, with no gain | p99, ms |
|---|---|
| At least 0.8 or 1.4 ms between Sets | 23.7, 22.5, against 20.0 |
| Spines on 8 cores of their own, the busiest with the idlest | 22.7: those cores saturate |
| ToR agents on 4 or 2 cores, and spines on the other 12 or 14 | 14.5, 15.8; 14.8: no clear difference |
| Devices free to move among the spines' cores | 16.4, 19.8 |

So gNMI adds about 0.8 ms at p50, but 2 to 8 at p99 against an aim of 2. `squeeze` took 36.6 against 18.9, with no need unmet. gNMI costs about 5 cores in all. Two thirds of that is gRPC and the
kernel, for each message, and a third is our text and JSON, for each entry. The busiest spine's core is two thirds full, so its tail is queueing. Real
devices would take their 2 cores elsewhere, which was not tried. The next steps would be HTTP/2 on the agent's own loop, and one update for a whole list.

## The token is not enough for an election id

Two boots of an agent can hold the same token, so the first one's last Set could land after the second had read the
device. So could a Set that timed out. The id therefore ranks by admission epoch and then by contact, and the
agent claims before it reads. [Since bug 70](bugs/070-devices-deny-a-new-log.md), the generation comes before both. `spec/device.pml` holds in
164,571 states, and fails without any one of ten safeguards.

## gRPC as a module

| `heliostat --version`, mean of 40 on a loaded machine | Time | Peak memory |
|---|---|---|
| Without gRPC | 14 ms | 11.4 MB |
| With the module preloaded, through `env` | 29 ms | 18.0 MB |

A cluster has hundreds of processes, and 16 speak gNMI. The module has one source file and passes plain structs, which
also keeps gRPC's headers out of lint and its uninstrumented code out of the sanitizers. The unit tests join the driver and
the device without it, so the thread sanitizer still sees their threads.

The first version spent much of its time allocating for paths. Arenas, a repeated field in place of the map of keys, a
prefix, sending only changed leaves and turning off Abseil's lock-order check were applied together. For 38,000 needs on 4
spines, the devices' CPU time fell from 2.28 to 1.47 s and the agents' from 3.73 to 3.06 s, in one run each on a loaded machine.

## The model

The first defaults were wrong. The YANG in sonic-ocs/sonic-buildimage has no state, and calls the override `state`. The one in
sonic-molex/sonic-mgmt-common has both configuration and state, and says `config_status` and `connected`. The defaults
follow the second. grpcurl, with the `gnmi.proto` of openconfig/gnmi, set, fenced and subscribed to `heliostat device`.
yanglint accepted the payloads against that YANG's three port and cross-connect tables, and refused `tuned`.

The check was repeated on the present messages. A relay built from upstream's `gnmi.proto` (`a4e40e6`) decoded and encoded again all 55 messages
between an agent and a device, through two schedules and a restart, and found no unknown field. grpcurl called all four methods. yanglint accepted
the 22 distinct payloads of Sets, Gets and notifications, and refused a planted bad one. Its model was those three tables, copied out without their
descriptions.

## Failed ports

A failed port is priced like a stuck one, on either side. A stuck circuit lights in the end, but this one may not, and it
would hold its healthy port and keep its epoch unsettled. So the planner disconnects it. At 64 ToRs, with a port failing
for good every 50 ms on each spine, 218 of 522 needs were never met while the planner did not know, and 0 of 523 once it did.

Bytes sent between a failure and its recall cannot be prevented, so they count as `switch_down` and not as dark-link packets.
To keep that from hiding a bug, the fault simulation demands the recall in the first message after the failure.

## Several devices in a spine

Each device has its own driver, threads, claim and election id, and knows nothing of the others. A driver for the whole spine would have saved threads, but one frozen device would then share a keeper with the rest.
The only new ideas in the driver are that a port may be uncabled, and that input n may be joined to output n. One memo holds a line for each device, so a device that was away when its agent stopped costs only its own wait.

These are from `run --gnmi` at 64 ToRs, with 16 duplex spines of four devices, on `drift` both ways. Each is one run on a machine with a load of over 100, so only the differences mean much.

| | p50, ms | p99, ms |
|---|---|---|
| Emulated in the agent | 18 | 49 |
| 64 device processes | 24 | 59 |
| Moves of 40 to 65 ms, one command at a time, emulated in the agent | 106 | 150 |
| The same, over gNMI | 117 | 201 |

A device that takes one command at a time answers when its last mirror has turned, so no port of the batch can be opened before that: half of the jitter, which is the 11 ms at p50. Such a device at first counted as stalled 16 times in 4 s, as its quick answers had taught the driver to expect them. Allowing
one move's time for an answer left 3.

The rest of the tail came from two queues in a row. The agent held a batch until the last one's moves should be over, and the driver then held it until its own last Set was answered. Whenever the driver had sent a Set by itself, as to open a port, the two were out of step, and a move waited for three commands.
Now the driver says when its Sets are answered only after their moves, and the agent then hands settings over at once. Doing so whenever a Set is unanswered was rejected on paper: a device that answers at once would get a stream of small commands, and queue them.

| The same fabric, at a load of 25 to 50; needs of 200 ms or more | Runs | p99 of the dark step, ms | p99, ms |
|---|---|---|---|
| Over gNMI, with two queues | 5 | 160 to 169 | 169 to 181 |
| Over gNMI, with one | 5 | 129 to 148 | 147 to 165 |
| Emulated in the agent | 3 | 123 to 124 | 132 to 141 |

At 128 ToRs, on devices of 72 ports, three fresh seeds over gNMI took 133, 134 and 138 ms, within the target of 140. Two runs with a busier machine took 147 and 156, where rehearsals took 128. At 64 ToRs and a load of 105, three took 155 to 330.
The dark step was 127 to 131 ms in all eight, against 124 to 125 emulated. By reading, a port that was lit turns with its light blocked, and is opened only by the next Set, so it waits for the slowest mirror of its batch and not for its own.

With 16 of the 64 devices killed for 1.5 s, no packet met a dark link. Those that died with no Set under way were in contact 0.1 s after their return. The others waited out `timeout_ms`, counted from their death. Needs that began 4 s after the return were all met, with the p99 of before.
A device that has lost power cannot land a Set, but the agent cannot tell that from a cable that was pulled.

The one reader of [bug 433](bugs/433-a-get-of-single-leaves-read-as-empty.md) took an agent from 577 to 701 million instructions in `gnmi_bench`'s `move_ports/256`, by callgrind. Looking up each port once, copying no text that has
no escapes, and reading a Set's answer in one pass brought it to 574.
