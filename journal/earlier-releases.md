# The full notes of releases 0.1.0 to 0.8.0

The changelog had grown to 13,000 words, most of them lists of fixes that no user could act on. It now keeps what a user must do to upgrade.
These are the notes as they stood, with what each release fixed and what the fixes cost. Later releases have outdated some of them.

## 0.8.0

This release only fixes bugs. The README lists the [open ones](../README.md#known-issues).

### To upgrade

The wire is at version 10, logs and snapshots at 7, and backups at 6. What 0.3.0 to 0.7.0 stored is still read, but their processes cannot talk
to this release's, so the whole cluster restarts. Follow [Installing](../docs/install.md#upgrading), and do not shorten `lease_ms` in the same restart.

| Change | What you may have to do |
|---|---|
| A Linux ToR leaves a tunnel's packets in the tunnel, and takes none from an interface with `tc` filters | To send them over circuits, unencrypted or unfiltered, set `bypass_tunnels` or `bypass_filters` in tors.toml |
| A Linux ToR gives no circuits to the traffic of an interface whose card, or one beneath it, has offloaded IPsec. No key overrides that | Turn the offload off, or carry that traffic on another card |
| A multicast prefix, or a `block_value` that is not JSON, is refused. `cluster split` also refuses a missing device, and one socket for two ToRs of a machine | Correct the file that it names |
| A circuit is used only while its device calls its output lit | Upgrade `heliostat device` processes before their agents |
| Drains, steps, pins and restarts need room for each pair's peak of the last five seconds. An outage that begins during a wait does not end it | Allow five seconds more, or give `--force` |
| The drain of a ToR, or of a static or rotor part, waits for room | Give `--force`, or `force = true` in a faults file |
| A circuit in use goes for good only after a trial, so such a step is 260 ms late | Make the schedule `staged` to keep its times. Have your own ToR agent set `Demand.dropped_bytes` |
| A drain or restart forces no traffic off to move a reservation | Give `--force` |
| A backup of 0.5.0 brings no tokens into a new log, since some may have been revoked | Give `restore --old-tokens`, and revoke those that should not work |
| After the loss of most logs, `replica force-resume` needs the number of each spare whose machine is silent | Run the command that `status` prints |
| Shares found a log by themselves only for an hour after `cluster init`, and only on machines that were up by then | After a later first start, run `cluster wait` in the original folder |
| After [some edits](../docs/maintenance.md#edits-that-restart-all-at-once), `cluster restart` restarts everything at once | Under traffic, or with real ToRs, give `--force` |
| `cluster restart` refuses a file that does not load or has another size, machines whose files clash, and new wiring that does not fit the drains, `devices.toml`, `tors.toml` or the command's own folder | Mend what it names, as [the manual](../docs/maintenance.md#edits-that-restart-all-at-once) says |
| A ToR whose outside agent is away counts as a dead host does. If it was sending when the agent went, its drain is not `safe` | Start the agent again, or stop that `heliostat tor` too |
| `cluster clone` refuses a `fabric.toml` that does not fit the log | Put the replicas' file in the old folder |
| `fabric apply` refuses a changed `absent_tors` unless the drains agree | Keep the key in the file that you apply |
| A replica that is no member exits when its fabric file changes | Start it again, unless a supervisor does |
| A forced resume that loses a rotation leaves that name with no token | Issue it again, with `--as-replica` if no operator is left |
| A rotated token is refused while the folder's file of that name holds an unknown one | Put the rotated token there, or delete the file |
| A spare with other settings than the leader's replaces no voter | Keep every share's `fabric.toml` current |
| `cluster init` and growth count no absent rack as a relay | Give more machines if a placement is refused |
| `compare` exits 1 if a drain, pin, disconnect or reservation outwaits the traffic | Lengthen the trace, or mend the request |
| In a rehearsal's circuits.csv, every circuit from before the trace has an `up_us` of -1 | Test for a time below zero |
| A rate or weight like `1.200` is refused. So is a row like `#4711,0,1` where the first column holds names | Write `1.2` or `1200`. Quote the name, or put a space after a comment's `#` |
| `delay_us` counts on a job's row that waits for nothing | Rename a column of that name that means something else |
| Chakra and AICB imports read streams, groups, roots and times that they passed over | Import those files again. Give `--comm-groups` or `--expert-ranks` if asked |
| `explain` no longer calls a reserved circuit `pinned`, and there is an alert for failed fibres | Load the new `alerts.yml` |
| An import stops if exporters count unlike parts of a connection, if their clocks seem to differ, or if a sampled counter may have wrapped. `--repeats keep` sums such parts | Give the option that it names |
| Rehearsals, `run` and `replay` send nothing of a row to `*` to absent racks, and `--from` heeds the `absent_tors` of a `--fabric` | Take racks that have come out of that list |

### Fixed

| Where | What holds now |
|---|---|
| The log | Replicas that were put back from copies never take an abandoned history for their own. Neither a logged request nor a wrong size ends a replica. One on a very slow link catches up. Replicas that were given up undo no drain, and answer no read beside a collector that heard their successor. No advice gives up sound replicas for a revoked one. `fabric apply --cancel-growth` withdraws a growth, and `replica remove --destroyed` ends the wait for a revoked voter. A forced resume wins neither by a wrong date, nor by an empty switch, nor with a revoked key |
| Spares | A voter whose disk is full or hung is replaced. A spare runs on one machine, with the present files, also after a growth or a move. A replaced voter starts after an adoption, and `up` does not wait for one |
| Restarts | `cluster restart` goes by the files that the processes read, and holds new wiring against the drains and circuits. A growth drains the absent racks that it adds. A clone remembers that an outside agent is away |
| Credentials | A revocation is `done` only once half of the demand-aware switches have stored it. A late switch or a second restore ends no newer token. No forced resume revives a rotated token. A replica with no leader answers an unknown token with 503. `cluster wait` and `restart` soon fail on a revoked token, and you can repeat the rotation of your own |
| Backups | They restore beside waiting changes, on other equipment, and after any number of renewals. A restore names what it ends or leaves out, and keeps racks that were brought in |
| Reservations | A search holds up no leader. Time runs only while renewals are taken. They take only working fibres and never an operator's, fail over beside schedules, and count every circuit that is dark. A drain rearranges them one step at a time, and a restore makes no move that still waits. A move that traffic holds up looks for another spine. A failover loses no step of a schedule. A swap can always go back, and stops no backup. A job swaps only if none of its circuits can make way, and a pause holds up no such drain. A second drain strands no job, and a waiting move takes no circuit after a pause |
| Requests | `--force` frees fibres and a restore's pins. Dry runs go by the leader's settings and its rules for `done`. A new leader keeps steps in order, and `--at` goes by the voters' median date. Steps keep their spacing at a switch that is cut off, and no unrelated pin keeps a schedule open. No step trades a circuit for one with a smaller MTU. Dry runs know the leader's peaks, judge losses as a rehearsal does up to 128 ToRs, and end within 5 s of work |
| Drains and planning | A lull, stall or reboot is not taken for room, and nor are dead links, hosts or packet networks. Planning lights circuits after rotors, static spines or relays die or are drained. Every drain waits for room. Pairs that can get no circuit hide none that can, and a filler that cannot relay is replaced |
| gNMI devices | A blocked output, or a device that falls silent, stops its circuits. A port that SONiC removes stops only its own. A wrong password is retried seldom, however it is refused. One device under two addresses is used for neither, and an idle agent lets go of one that another has claimed. A lossy port is set aside even if its circuits are short. A renewed certificate is used after a GOAWAY, and an unusable key is named |
| Linux ToRs | Circuits take only a rack's own traffic, once, after its firewall, and leave marks and the cluster's connections alone. Relayed flows do not loop. They follow moved addresses, leave offloaded IPsec alone, and relay for servers on a static interface. A circuit carries what is routed to a dead static link, and is not used while its receiver's firewall drops what it brings |
| Outside agents | A ToR that was sending when its agent went, even in bursts, is not called `safe`, and holds up no restart. No trial passes while an agent is held up |
| Removals | A drain, step, pin or restart first [tries](../docs/internals/planning.md#trials) the fabric without a circuit in use, and keeps the circuit if traffic drops. No pause or brief outage passes for such a trial |
| Emulation | Absent, drained and dead parts carry nothing, at any size. Relaying outlasts a spine's restart. The packet network takes what full relays would drop, and short flows do not wait beside idle links. Above 128 ToRs, many thin pairs lose only what their links cannot carry. Above 16 ToRs, a group that fills its rotors drops as much as packets do |
| Rehearsal | `capacity` times each job of a chain. Results name requests that were still waiting. Recordings have each byte at its time, and keep waiting requests, dead ToRs, failed fibres and parts that are cut off. A passing stall is recorded as neither a drain nor a burst. A rehearsal's schedule replays with one replica, with `fill_from_percent = 0`, and beside waiting requests. pairs.csv gives a bad port's loss to its pair, and a run says if its link model was silent. Flows that are never sent hide no drops from `capacity` |
| Imports | A GPU's stream runs in turn. AICB's pipelines and mixtures of experts import. Reshaping keeps a job's computing. `--local-gbps` limits every collective. A cycle of control parents is cut at one place. AICB's roots may be `nan` or ranks of the job |
| Crowded networks | A cluster becomes ready on a network that is short of packets, and hosts do not go round gateways that are all slow. A lossy leader hands over on a busy machine too. Rows keep to a `packet_budget` that was lowered |
| Monitoring | An overloaded planner does not hold up the leader. A recording names every drain and setting, however brief, and a lost stage whose number a resume used again. `status` shows a mild overload, and counts no byte twice after a long pause. A recording counts switches that were lost between its polls |
| Pages | The live page keeps each request's outcome, and redraws while in use. Reports give exact job times, and fit a phone |

### What the fixes cost

| Where | Cost |
|---|---|
| Drains | A held change goes 4 to 5 s after its traffic ends. Under flows, or just after the controllers restart, one can take 5 s. Under heavy load, a part that dies during its drain needs `--force`. Of 513 rehearsed changes that 0.7.0 finished with no loss, 456 still do within 4 s. Of 859, it left 142 dropping, and this release 10 |
| Trials | Removing a circuit in use, or one that relays, takes 260 ms longer, or up to 5 s if heavy traffic has paused. A failed trial drops traffic until the leader hears of it: 35 ms in one rehearsal. Each report has 25 more bytes. Promise 4 is weaker: without a majority, a circuit on trial may be unused until `quiet_after_ms` after the leader steps down |
| The live loop | At 4,096 ToRs, in three runs each in turn with 0.7.0, the median p99 rose from 13.2 to 13.6 ms on `drift`, from 20.0 to 24.4 on `squeeze`, and from 19.4 to 21.3 on `shift` |
| Crowded networks | While the network queues for over 20 ms, [writes wait](../docs/internals/network.md#pacing) up to 250 ms or two round trips, and recovery takes up to 10 s. If the other gateways are slow too, a second silent one is left up to 750 ms later. A large partition's end is noticed in 1 to 2 s, not 0.5 |
| The planner | More instructions: the tested bound rose by 5 to 22% for a need, and by up to 38% for a burst |
| Requests | A switch that has lost its folder counts only once vouched for, so some outages refuse requests. A revocation takes one more sync, `explain` one more round trip, and a pause up to a second. New reservations queue behind each other's searches. Requests for ports wait up to a second for a job's swap. Without `--force`, steps wait for a switch that serves its hosts but reaches no replica |
| Replicas | Up to 248 more bytes in each message between them, and 2.3 MB in a snapshot or backup. A spare runs for 2.5 s before it is swapped in |
| Devices | One that freezes with its light on loses its circuits after about 1.25 s. A Linux ToR makes more look-ups for each packet, and takes no circuit from a card with offloaded IPsec. It has a second nftables table, and sends no ICMP error for a dead next hop. Each gNMI device gets a Set a second, which it refuses |
| Emulation | While a rotor is out, the link model takes 4 MB more at 4,096 ToRs, and 256 MB at 32,768 |

## 0.7.0

This release runs on duplex links and on spines of several devices, relays over circuits, and rehearses jobs and recordings. The README lists the [open bugs](../README.md#known-issues).

### To upgrade

The wire is at version 9, logs and snapshots at 6, and backups at 5. What 0.3.0 to 0.6.0 stored is still read, but their processes cannot talk
to this release's, so the whole cluster restarts. Let any running schedule finish, and then follow [Installing](../docs/install.md#upgrading).

| Change | What you may have to do |
|---|---|
| A new schedule cancels whatever the old one has not staged, a waiting removal too | Wait for `done` before you apply the next, or put both in one file |
| A bare `schedule rollback` does nothing if any rollback came after the last schedule or restore | Give the number |
| A change that has waited a second is the trouble `blocked`, so `status --check` and `/healthz` fail | Cancel it, or give `--force` |
| A drain or schedule that needs room waits while a ToR may be running unheard. Beside drained rotor or static ports, its traffic must fit three times over | Undrain first, or give `--force` |
| Circuits relay other pairs' traffic, and a drain, a removal or a switch's restart waits unless that fits too. A dead static or rotor spine no longer counts as room | Near a fabric's limit, give `--force` |
| `status` has the trouble `overloaded`, when demand changes faster than the leader can plan | Load the new `alerts.yml` |
| A drained ToR is `safe` only once its own servers' traffic has stopped | To wait only for the drain, read `done` in `status` |
| `cluster restart` moves a switch's traffic off first, and exits 1 if it does not fit | Give `--force` to restart regardless |
| A spare replaces a voter that has been silent for 20 s, and supervisors start their spares when called. Its machine is then among those that must return after a power cut | Set `consensus.replace_after_ms = 0` to keep spares manual |
| In `status`, a drained device is in `drains` with a `spine` of null | Read `device` too |
| `status` exits 1 if the file of a rotated credential gets a new token. Files are taken as they are at the upgrade | Run `credential rotate` for it, also if you edited it before the upgrade |
| A gNMI agent no longer marks a port's label, and ignores `label_path`. It waits `timeout_ms` before it uses a device, unless the last agent on its machine stopped in good order | Keep `timeout_ms` no longer than a Set can take. Delete any " [in use by heliostat N]" left in a label. To go back, stop the agent and wait `timeout_ms` first |
| An idle gNMI agent sends no Set, so it notices another cluster's claim only at its next one | Stop a device's old agent before you give the device to another cluster |
| Imports that lost or doubled traffic now stop, and name an option | Give that option, such as `--fullest-view`. Add `%ra,%exp,%in,%out` to your nfdump format |
| `capacity` searches with the fast engine, and confirms with the full one for traces of up to 10 s | Give `--engine full` to search as before |
| `compare` ranks small cases by packets, which takes up to half a minute more. Larger ones are `tied` within the rate model's error | Nothing: `best` still names one |
| Live retarget times count a circuit that was lit already as 0, as results do | Review alerts on `tor_retarget_seconds` |
| timeseries.csv has the columns `packet_gbps` and `circuit_relayed_gbps` after `static_gbps` | Read columns by name |
| `circuits_stale` can be null from `heliostat score` and for a replayed schedule, where a circuit may have been lit to relay | Allow for null |
| Results have `pairs.csv`, and `jobs.csv` if there are jobs | Keep your own files of those names out of `--out` folders |

### New

- [Equipment](../docs/equipment.md): `demand_aware.duplex`, `ports` and [`cabling`](../docs/cabling.md), and `fabric cabling`. Each device is its own gNMI
  target (`device = 3` in devices.toml) and a target of faults files and `drain --device`. `scripts/lab --cabled` carries TCP over such circuits.
- `[packet]` describes an electrical always-on network, so a fabric needs no static or rotor spines. Results gain the path `packet`. A fabric can have 256 demand-aware spines.
- When the other paths are full, [circuits relay](../docs/internals/data-plane.md#circuits-that-relay) other pairs' traffic, as the path `circuit_relayed`. Free ports are lit for that from `planner.fill_from_percent`. Linux ToRs relay with `relay = true`.
- [Jobs](../docs/jobs.md): rows can wait for others, be collectives and send notices. Results give each job's time, and `compare` and `capacity` rank by it. `trace import` reads `aicb` and `chakra`, keeps coflows' ids, and turns htsim's triggers into waits.
- Where ports are scarce and demand is brief, the planner moves fewer busy circuits.
- Rehearsals and live runs write `pairs.csv`, and their reports say whose traffic suffered.
- With [`[cost]`](../docs/capacity.md#for-the-money-and-the-watt), `capacity` ranks fabrics for the money and the watt.
- [`--engine fast`](../docs/internals/fast-engine.md) for `rehearse`, `compare` and `capacity`.
- `heliostat record` saves a running cluster's traffic and state. `rehearse`, `compare`, `capacity` and `run` [start there](../docs/rehearsal.md#from-a-running-cluster) with `--from`. `--policy` may go with `--schedule`.
- [`--dry-run`](../docs/requests.md#dry-runs) on `schedule apply` and `drain`. In JSON, a refusal has a [`reason`](../docs/requests.md#reasons).
- [Reservations](../docs/reservations.md) of circuits for jobs, and the credential kind `reserver`.
- `absent_tors` lists [racks that are not installed yet](../docs/maintenance.md#adding-tors). `drain` and `undrain` take `--last-tor`.
- `heliostat demand` and `GET /v1/demand` [list the heaviest pairs](../docs/monitoring.md#whose-traffic-is-where). `explain` gives numbers in JSON, and takes `--at -10m`.
- The live page has a map of the circuits, looks up a ToR or a pair, and can pause, resume, drain and undrain.
- `status` says why a change or a drain waits. `--force` on `schedule apply`, `pin`, `rollback`, `restore` and `drain` lets it go.
- A leader whose links are slow, lossy, cut or flapping hands over to a better one, or else `status` shows `slow_links`. Replicas that are
  further away than `stale_after_ms` keep retargeting.
- When demand changes faster than the leader can plan, heavy and lasting pairs go first, and there is no election.
- A port that keeps failing, or loses packets, is set aside for a time that doubles. Losses on circuits that last under about 40 ms go unnoticed. Faults files take `port:48:7`, and `times` with `every_ms`.
- The gNMI driver reads every form of path and value, finds an encoding and a mode by itself, and takes `server_name`.
- `trace import` takes `--endless-bytes`, `--start-unit` and `--ignore-attribute`, and several exporters for a rack.
- HTTPS takes TLS 1.2, and `/healthz` takes OPTIONS. Under `up`, `nodes.log` moves to `nodes.log.1` at 16 MiB.

### Fixed

| Bugs | Now |
|---|---|
| 427, 428, 174, 544, 771, 815 | No needed circuit goes because the leader hears too little, or the room is in doubt. Hosts keep a drain |
| 429, 784 | `cluster restart` of a switch drops no traffic |
| 675, 678 | `cluster restart` leaves out a process that is drained and off, and `replay` does not count it as a gap |
| 430 | Steady traffic that fits gets its circuits |
| 562 to 564, 663, 664 | Heavy pairs that pause, equal flows, short bursts and flows to a crowded receiver get their share of circuits |
| 408 | Collectors and switches keep a low `packet_budget`. `cluster init` refuses one so low that hosts would seem silent |
| 625, 632 | A rehearsal finishes if a drain undoes its schedule's last step. `heliostat device` survives a restart during a slow Set |
| 404, 431 to 433, 444, 445 | A gNMI error holds up only its own ports. A refused password is tried seldom, and never shown |
| 418, 426, 434, 435, 442, 986 | Requests' outcomes, rollbacks, refusals and the word `safe` are true |
| 610, 611 | `status` is not healthy until a rebooted replica counts. A replay no longer calls promise 2 broken when it was kept |
| 352, 423, 443 | A changed or weak token is named. Without a majority, a burst of requests is refused within the second |
| 436 | Linux ToRs steer from a tunnel. Its packets cross a circuit without the tunnel's encryption |
| 262, 437, 438 | An import reads a record, or refuses it |
| 761 | A host that is starved of processor time no longer sends into a dead switch for seconds |
| 814, 816, 971 | A drain's room on the relays is judged for all pairs, at every size. Absent racks take only their share of it |
| 1520 | Live emulated flows get their circuits as soon as rehearsed ones, and not 5 to 30 ms later |
| 615 | `status` names a leader only if the replicas that are silent could not have elected another |
| 787, 940 | A request no longer waits for other ports of a slow switch, nor anew when it is repeated. `explain` and refused reservations name a drained or absent ToR |
| 345, 409, 439, 500 | Rehearsals repeat exactly, and invent, hide and misdate fewer drops. Figures near saturation move a little |
| 582, 731 | Rehearsed flows no longer keep idle uplinks from streams, and rates are not averaged across a moment when most ToRs change. Drops and capacities can move either way, so rehearse again before you compare with older results |
| 613 | A Linux ToR sends no packet that its receiver cannot take as a circuit comes up |
| 700, 780 | Neither a low `packet_budget` nor `fabric apply` beside a slow plan changes the leader |
| 750 | Traffic that the controller has learned slows retargeting less |
| 786 | A false notice moves no busy circuit while a schedule waits |
| 760, 811 | A large cluster that falls behind sends less. One of 8,192 emulated ToRs starts while a part is drained |
| 440, 441, 447 | A figure's name has one meaning on every page. Those that count the needs of time zero end in "with start" |

### Faster

- On one machine, p99 retarget time on `squeeze` falls from 25 ms to 17, and beside six busy programs from 44 to 22.
- Where ports are scarce, the pairs that lack most get them. On devices that take one command at a time, a burst of needs shares one.
- Collectors send a sixth of the bytes. On [16 machines](../docs/scale.md), the median p99 of `drift`, `squeeze` and `shift` was 55, 64 and 39 ms, against 63, 99 and 38. A noisier set of runs favoured 0.6.0.
- A rate that climbs gets its next circuit sooner, and the planner follows a collective's steps down to about 15 ms.

## 0.6.0

This release fixes about 400 bugs, some of which lost acknowledged writes.

### To upgrade

The wire is at version 8, logs and snapshots at 5, and backups at 4. What 0.3.0 to 0.5.0 stored is still read, but their processes cannot talk
to this release's, so `cluster restart` cannot roll. [Installing](../docs/install.md#upgrading) has the commands.

1. Stop the whole cluster, and copy its folder and the replicas' data folders. The first start rewrites them.
2. Install 0.6.0 everywhere. Every process now needs a writable data folder: switches, collectors, ToR hosts and gateways too. `up` and the systemd service provide it.
3. Start all machines together. The first start needs every voter.
4. Take a new backup. One of 0.5.0 names neither its cluster nor the tokens that were revoked.
5. Send waiting notices again, as 0.5.0 kept them only in memory.
6. Load the new `alerts.yml`, and run `heliostat cluster prometheus` again.

To go back, put back the copies, discard the other processes' data folders, and restart the devices' gNMI servers.

| Change | What you may have to do |
|---|---|
| A cluster whose data folders are mostly empty no longer starts by itself. A new cluster waits for every demand-aware switch | Look for the data, or run the [`replica force-resume`](../docs/recovery.md#most-data-folders-are-empty) that `status` prints. If the switches' folders are lost too, it also names the spares, unless the first voters' shares know that the replicas never changed |
| `replica force-resume` needs a controller's key. It refuses if a replica that you name answers, if one that you do not name is silent (a spare too, once most switches are gone), if one runs with another version, size or credentials, or if it cannot tell which of two forced logs was given up | Run it on a controller's machine, or in the folder that `cluster init` wrote, and do as it says |
| Credentials, members and notices cannot change while over half of the demand-aware switches are silent. Reads then need every replica | Bring the switches back first |
| A clone or an adopted log accepts only its own folder's credentials | Issue named credentials again. In a clone that 0.5.0 made, revoke those that it inherited |
| On several machines, `notices token --replace` needs a running cluster | Start it first |
| If the service cannot write `new-cluster` and `founding` in its share, a new cluster starts only during `cluster wait` in the folder that `cluster init` wrote | Run that step, before you move that folder to another file system. The shipped unit needs nothing |
| `cluster clone` refuses a running cluster, data that no replica has run on, and another cluster's data. It may renumber replicas | Stop the cluster, gather its data, and replace each share |
| A backup of 0.5.0 brings no tokens into a cluster that 0.6.0 made. A restore revokes, and names, tokens whose revocation the backup may have forgotten | Issue them again |
| A growth is invalid if it gives a drained host ToRs that are not drained, or lets one machine's loss cut pairs off. While a growth waits, most hosts cannot be drained whole | Undrain, or restart with the new size, first |
| `cluster init` raises `stale_after_ms` to fit `packet_budget`, to 115 at 4,096 ToRs. It refuses a fabric file whose own value is too low, and `fabric apply` refuses a growth beyond the budget | Use a value that it names |
| A ToR's report lists up to 96 pairs on a fabric of over 16 demand-aware spines | With a `packet_budget`, raise `stale_after_ms` to what `cluster init` would choose |
| A log that is put back, or forced, from over 1,024 revocations behind ends the tokens that those may have named | Issue them again |
| `up` refuses to start beside its own running cluster, even from a copy of the folder. `cluster prometheus` exits 2 if its token's file is missing | Stop that cluster, or clone it. Give `--token-file` |
| A command that is given a token no longer falls back on the folder's keys, and exits 2 if the token allows too little | Name a token that allows the ping, replay or restart, or none |
| `down` exits 1 if the folder has no supervisor and a process of the cluster answers | Give `--data` in scripts that stop one machine |
| `restore` refuses another cluster's backup | Give `--other-cluster`, which leaves out the credentials |
| `backup` refuses a halted cluster, a read-only file, and a file with requests that the cluster lacks | Restore that file, or move it |
| `schedule rollback` with no number passes over cancels, repeats and rollbacks, so a second one changes nothing | To undo a rollback, give its number in `history` |
| Without a leader, a request with an id ends `unknown` (HTTP 504) or `committed`, not `refused` (503) | Repeat it with the same id |
| A request that is undone before it is lit, or a repeated `fabric apply` that later settings have overtaken, ends `replaced`. A pause stays `committed` while a frozen switch has moves left | Handle these [outcomes](../docs/operating.md#schedules) in scripts |
| A schedule, pin or drain that would drop traffic waits, even past `stage_deadline_ms` | Lower the traffic, or make the schedule `staged` |
| A step that removes circuits waits while any circuit that its schedule has built is dark or cannot be confirmed. Later steps wait behind a step that waits | Mend what the answer names, or cancel. Build a replacement no later than the step that displaces its circuit |
| A pause that a `schedule resume` overtakes ends `replaced`. So does the repeat of a `credential` request whose effect the cluster lacks, as on a clone | Ask again, with a new request id |
| An acknowledged growth cannot be withdrawn. Up to eight sizes may wait, and drains must fit each, a backup's too | Restore first, and grow afterwards |
| `replica add` refuses a replica whose key is revoked | If a replica was down when you removed it, run it once before you revoke its key |
| Replicas keep to `packet_budget` at small MTUs, which delays retargets under heavy demand | Raise the budget if the machines can take more |
| A ToR that has had an outside agent takes no circuit traffic until the agent is back, even after a restart | To retire an agent, delete `outside-agent` in that process's data folder |
| A run kills a node that its faults leave paused or isolated, where it used to bring it back | End the faults with a `resume` or `heal` to have that node's bytes counted exactly |
| `cluster init` refuses [placements that one machine could stop](../docs/cluster.md#placement), such as one or two replicas. `cluster clone` refuses to put half of the voters on one | Add machines or replicas. Existing clusters run as before |
| `status --check` fails while one machine of several has half of the voters, as between `replica add` and `replica remove` on three | Finish the replacement, or [move a replica](../docs/cluster.md#replacing-a-machine) |
| An HTTP request that takes no file answers 400 to any body but an empty one or `{}` | Put parameters in the address |
| `cluster prometheus` lists spare controllers, which are down until started | Leave `role="spare"` out of your own rules on `up` |
| A circuit is lit only when its sender has carrier too. Where carrier needs light, a pin or schedule in one direction ends `committed` | Connect both directions together |
| `up` exits 1, but leaves the processes running, if the cluster serves without some part or waits for an operator | Mend what it names, or run `down` |
| A missing interface of a Linux ToR, or a port that a device lacks, is a fault in `status`, and no longer stops the agent | Check `status` after you edit `tors.toml` or `devices.toml` |
| An outside ToR agent that is silent for 5 s is disconnected. A `Confirmation` may set `mtu`, `refuses_ipv4` or `refuses_ipv6` | Connect again, and [send such packets another way](../docs/tor-protocol.md#the-rules) |
| An import stops where its records can be read in two ways. The package depends on `tzdata` | Give the option that it names: `--counters`, `--falls`, `--repeats`, `--replies` or `--utc`. It may ask for the exporter's column |
| A flow that names servers is refused in a fabric without `servers_per_tor` | Set that key, or drop the columns |
| `compare` counts refused bytes as dropped, holds the needs of time zero to its limits, and fails a schedule whose step was held until the traffic ended. `--min-direct-share` fails a trace that has only flows. Any late step draws a warning | Check your limits |
| `crosscheck` refuses runs with failing ports, or with a drain in mid-run. `score` gives the direct share of its window | Leave those faults out of a run that you will check |
| `run`, `rehearse`, `compare`, `replay --out` and `cluster gather` keep the earlier results until they write new ones | Go by the exit status, and not by whether `summary.json` exists |
| `--tile` turns a row to `*` into one for each pair of its copy. These count toward `direct_share` | Tile such traces again |
| A copy of results without its hidden `.heliostat-results` is refused as an output folder. Results of 0.3.0 and 0.4.0 are renamed to `NAME.earlier` | Copy that file too, or choose another folder |
| Rehearsals give other figures and digests. A sender's streams are held to `servers_gbps`, and a flow that loses its bytes has no completion time. `mean_queueing_us` includes waits at relays and receivers, `helios` is charged twice the planning time, and static routes spread over more links | Rehearse again before comparing |

### Fixed

- **The log.** Empty replicas could found a second cluster, and a folder from before a restore, or of another cluster, could erase later writes. Each log now has
  an identity. A forced resume keeps the best log, and switches remember on disk whom it gave up. A lone replica notices damage to its last record.
- **Schedules.** A pin or a second upload could corrupt a large schedule, and a cancel could leave a step behind. `done` now rests on the switches' word for
  each circuit. A bare `schedule rollback` could leave the bad wiring. `--at` goes by the date. Request ids are remembered for 250,000 requests, and through a restore.
- **Backups.** The backup of an emptied cluster could replace a good one. A restore could undo a schedule or revive a token, and an edited backup could stop every replica.
- **Credentials.** Every process now refuses a revoked credential, and any credential or process's key can be revoked. One token's load no longer locks out others, and one that rotates itself gets its answer.
  The live page could give its token to another program, and a 120 kB fabric file could kill a replica.
- **Notices** are in the replicated log, so they keep their order and outlast restarts.
- **Drains and growth.** A restarted host or a woken leader could put traffic on a part that was called safe. Drains could strand a ToR, or take circuits
  whose traffic did not fit elsewhere. Two growths could leave no leader.
- **Partial failures.** Traffic goes around a single broken link, a half-connected gateway and a switch that reaches no host. A leader that is cut off from switches or
  collectors hands over. Late reports count as stale.
- **Devices and ToRs.** A circuit swallowed IPv6, large packets, or all traffic to a receiver that could not take it. A late report could confirm a dark circuit,
  and one bad port kept a whole spine down. Commands run as root left files that the service could not read.
- **Figures.** The rate model passed the limits of links and servers, and missed bytes that died with a switch or a link. Imports could multiply traffic,
  `compare` could name an unfinished schedule best, and edited results could be overwritten.

### What the fixes cost

| Where | Cost |
|---|---|
| Notices | They need a leader, and each call waits for a commit. One large file is taken at 0.7 to 0.8 million rows a second, from 1.2. A notice in every millisecond adds 1 ms to the rehearsed p99 retarget time. At the full quota, a snapshot is 175 MB, and the log is as large while they stream in. A call after 200 ms of quiet takes one more round trip, and one beside a busy planner 2 ms longer. The calls of a job that has lost trust wait up to 20 ms longer. A notice adds to its pair's other traffic, so up to 3.4% more circuits are lit ahead |
| Requests | A schedule or pin takes one more commit before `done`. A switch that dies delays a schedule that names it by up to 1.25 s, and an election by up to 1 s. A ToR that has just gone off delays one by about 3 s. A switch's restart delays one by a lease, and a step that takes over about 80 ms delays those after it. Removing a needed circuit waits until its switch or ToR has been away for 3 s. `replaced` takes one more commit. Remembered ids add up to 2.3 MB to a snapshot or backup. Each replica holds one more wiring while a schedule removes circuits, and 6 bytes a port for each of up to 64 requests that the switches do not hold yet. A port's fault takes a log entry when it begins or ends |
| A lone replica | Two syncs for each commit |
| The live loop | At 4,096 ToRs on a busy host, the median p99 rose from 15 to 19 ms on `drift`, from 21 to 28 on `shift`, from 28 to 46 on `squeeze`, and from 79 to 109 on `squeeze` beside six busy programs. There it left needs unmet in three runs of three, against one. It takes up to two more cores, so a starved machine falls behind sooner |
| Small MTUs | Within the default `packet_budget` at an MTU of 1,500, rehearsed `squeeze` has a p99 of 46 ms, not 27, and leaves 22 needs unmet. By calculation, five replicas take a large schedule at 3.6 MB/s, and a snapshot travels at 14 |
| Drains | One more trip to the hosts. A host that has lost its folder learns of none from a collector that has no leader. A needed circuit whose switch, port or ToR is dead holds its drain up for 3 s. On fabrics with few rotors, or with a rotor port drained, more drains wait for traffic to fall. The check of relays is an estimate, and rarely lets a drain go that drops traffic (bug 174) |
| Overload | A pair that overflows its paths takes ports from lighter pairs at once, and those may drop instead |
| Credentials | A process whose `keyring` file is damaged takes no client until it hears from a leader |
| `cluster restart` | It waits a lease after each ToR host: over an hour for 4,096 real ToRs. It waits about a second after each gateway, and restarts none while a host cannot reach its own |
| Linux ToRs | A release waits 15 to 40 ms on a busy machine, which took the lab's p99 there from about 22 to 47 ms. A circuit stops while its receiver's agent restarts. Where MTUs differ, most bulk TCP stays off it. An interface that would discard IPv4 takes no IPv6 either. A pair leaves a cut fibre after 10 s |
| gNMI devices | One more connection each, and one Get a second. A device that never takes a label gets twice the Sets, unless `label_path` is empty. A move that fails with no sign is tried again after 14 s, not 5. A busy device's whole state is read every 2 s, and over about 6,000 moves take several Sets |
| Failover | Up to 500 ms slower during or just after the check of a drain, from 512 ToRs on, and slower for a while after voters were starved of processor time |
| Tools | A rehearsal at 4,096 ToRs takes up to 28% more processor time, and one of flows about 50% more. `capacity` takes about 2.3 times as long under a policy, and ten more rehearsals for flows. A day of bursts that could be learned is rehearsed in full |
| Emulation | A host or switch that is paused for over a lease loses what was sent to it. Traffic to `*` counts as delivered up to one frame later. With slow servers, a run lasts until their buffers are empty |
| Metrics | `tor_retarget_seconds` has 48 series for each host, not 24 |

## 0.5.0

### To upgrade

1. Copy the replicas' data folders if you may go back. Logs and snapshots are now at version 4; versions 2 and 3 are read.
2. Install 0.5.0 everywhere, with the new `alerts.yml`. Then restart all machines at once with `systemctl restart heliostat`, or run `heliostat down` and
   `heliostat up`. The wire is at version 7, so `cluster restart` cannot roll from an earlier release. Restart any `heliostat device` too.
3. The first start needs every voter. If the cluster has one replica and 0.4.0 never ran on its 0.3.0 data, run `heliostat replica adopt 0`, once.

If you go back, discard the upgraded folders. A schedule that is running during the upgrade counts again from its last step.

| Change | What you may have to do |
|---|---|
| A replica refuses another cluster's data folder | After replacing a cluster's credentials, run `heliostat replica adopt ID` for each replica |
| Schedules, pins and pauses are refused while fewer than half of the demand-aware switches answer | Bring the switches back first |
| `status --check` also fails for spines cut off from the ToRs, dead ToR hosts and gateways, hung disks, device faults, and over 0.1% of bytes dropped in 10 s | Read `trouble_kinds` |
| `drops` in `status` is never null. `switch_prepares_total` has no `outcome="refused"`, and agents of real devices export no emulated byte counters | Update scripts and dashboards that read them |
| `run` and `up` use 8 ToR hosts at 4,096 ToRs. Rehearsal keeps 16 | Check the `tor:` targets of a live faults file |
| The gNMI driver speaks as SONiC expects | For a device that serves state only in YANG and had no `[model]`, set `status_path` to 0.4.0's default |
| Linux ToRs need Linux 5.19 | Upgrade the kernel |
| A fabric whose `packet_bytes` does not fit a rotor slot is refused | Raise `rotor.slot_ns`, or lower `packet_bytes` |
| Learning remembers longer, so a rehearsal skips a gap after heavy traffic only from 69 s on, and not from 7 s | Set `learning = "none"` to skip shorter ones |
| `bench/search/search.py` has no `--no-foresight`. The fixed wiring is a rival only where traffic never changes | Drop the option |
| `round_offset_us`, for `greedy` and `helios`, defaults to 1500, and was 500 | Nothing |
| Many keys of `[control]` and `[planner]` are retired. They are accepted and ignored | Nothing. `heliostat fabric check` names each |
| Planner shards and reports over UDP are gone, with the metrics `collector_prepares_total`, `collector_unplaced_total` and `net_datagrams_total` | Close the UDP ports. A schedule recorded with shards lights its circuits up to a hop later |
| A command replaces only files that it can tell Heliostat wrote, and a folder takes one run at a time | Where a script overwrites a file of another kind or an edited result, remove that first. Folders of 0.3.0 and 0.4.0 can be reused |
| `trace generate`, `trace import` and `report` replace a file only if it is as this release left it, or would not change | Remove a trace that 0.4.0 wrote before you write another under its name |
| The rate model works out the load on rotor and static links at every size, so results near saturation change, and a large fabric may show small drops. Live, that costs the first spine's process up to 0.7 of a core | Rehearse again before comparing |
| A gNMI agent marks the label of one port while it runs. After a kill, its spine waits `timeout_ms` for any late Set | With a `[model]` of your own, set `label_path` to a free-text leaf of a port |
| Nodes touch their memory at the start, and keep what they free: 12 to 48 MiB more each, at 4,096 ToRs | Check your limits on memory |
| Printed retarget times, the report and `--max-p99-ms` count needs whose circuit was lit already, as 0 | Read `score.all_needs` for those figures. `score.p99_ms` and its neighbours are unchanged |
| An import refuses a record of over 100 Tb/s, and local times that step back with the clocks | Give `--skip-malformed`; export with `TZ=UTC` and give `--utc` |

### Faster

- Control no longer waits for emulation: each host of 16 or more emulated ToRs has an agent thread, and control messages go before bulk ones. The planner places needs on port masks, and
  the forecaster has a thread of its own. [Performance](../docs/performance.md) has the figures.
- Hosts report a burst in pieces, and its planning overlaps its commits. In a large cluster on one machine, replicas and switches poll through a burst, and busy agents look for messages every 250 µs.
- A failed leader is replaced about 5 ms sooner.
- A demand-aware switch takes about a third of the time over a burst of moves.
- Connections between machines slow down by the queueing that they meet, so `packet_budget` is a ceiling.
- A schedule of 8 million changes, a snapshot or a new leader's first turn no longer causes an election. While one large schedule arrives, a second is refused.
- `status` and the metrics ask the processes of a large cluster at a steady pace, and do not wait for a gateway that is down.
- A replica that restarts on its machine counts at once.
- A stuck log reader, a slow name lookup, large uploads, idle clients, `explain` and notices no longer hold up a node.
- A Linux agent among 4,096 ToRs takes 0.08 to 0.11 of a core, from 0.84. It reads its counters every millisecond at most.
- A day with a light flow every 2 s is [rehearsed in seconds](../docs/rehearsal.md#idle-time).

### New

- [Maintenance](../docs/maintenance.md): `drain` and `undrain` for a spine, a ToR or a port, and `fabric apply`, which changes the policy with no restart, or adds ToRs.
- [Named credentials, history and backups](../docs/access.md): `credential issue`, `rotate`, `revoke` and `list`; `history`; `schedule rollback`; `schedule apply --at`; `backup` and `restore`.
  What `schedule show --json` prints can be applied.
- `adaptive` keeps idle circuits whose pairs tend to return, leaves a paused job its ports, and lights circuits to a receiver that many light senders swamp.
- Jobs that repeat as seldom as once a minute are learned.
- One verdict on health feeds `status`, the live page, `/healthz`, `heliostat_cluster_healthy` and the alert `HeliostatUnhealthy`. It names processes of another
  version. [Recovery](../docs/recovery.md) has tested runbooks.
- `retarget_hops` in `summary.json` [times every hop](../docs/internals/results.md#where-the-time-goes) of a need.
- New metrics: `controller_plan_seconds`, `controller_commit_seconds`, `controller_sync_seconds`, `longest_turn_seconds`, `controller_generation`,
  `controller_disk_stalled` and `heliostat_cluster_troubles`. New alerts: `DeviceLost` and `FailedPorts`.
- A gNMI agent takes a renewed certificate without a restart.
- `cluster gather --notices` plays a run's notices from one machine. Machines that replay their own share a fifth of the packet budget.
- `network_gbps` in `[rehearsal]` charges for bytes.
- Reports print, explain their terms, have text alternatives, keep many candidates apart, and tell drops at receivers from those at senders.
- The live page shows the age of its figures, moves to another replica, keeps focus and selection, and explains a wrong token.
- HTTP bodies may be gzip or zstd. Machines may have only IPv6 addresses; in an older cluster file, set `listen = "::"`. New clusters' certificates suit Safari.
- `[model]` in `devices.toml` has `target`, `origin`, `state_target` and `state_origin`. There are also `device --habit`, `up --tor-hosts`, `trace import --counters` and `scripts/lab --no-faults`.
- The manual is shorter and plainer. It has a [glossary](../docs/glossary.md), and its pages on internals are in `docs/internals`.

### Fixed

Lost writes and broken promises:

- Acknowledged writes could be lost after going back to 0.3.0, after a forced resume, or to a data folder of another cluster. A forced resume now starts a `generation`.
- Replicas that a forced resume gave up no longer answer from their old log, once a switch has told them of it.
- A replica in a container that shares `/dev/shm` deleted other replicas' memos, so a majority could not resume by itself.
- Lowering `lease_ms` in a rolling restart sent traffic into dark links. A switch now states the lease that it grants.
- `dark_link_packets` missed packets that arrived late, under a wrong grant, after a release or past a lease.
- On a Linux ToR, reloaded firewall rules or a wake from suspend revived old circuits, and a flushed table or a dead interface ended their use.
- `up` and `cluster init` replaced keys, tokens and `fabric.toml` in a folder that had no `cluster.toml`.
- A hung disk, a frozen gNMI device and a stalled subscription went unnoticed. A switch that claimed an impossible epoch halted planning.

Schedules and notices:

- Steps fired early when replicas' clocks differed, lost their spacing at a change of leader, and removed circuits before earlier steps had lit theirs.
- Staging counted capacity that the traffic could not use. A schedule never finished if a switch that it only emptied was down.
- `replica add` and `replica remove` ignored `--request-id`, and a long schedule could start again.
- Replicas now fetch notices that they missed. Notices in pieces, and of very short or long transfers, were misjudged, and a new job name shed a bad record.
- A guess could take a busy pair's circuit. `explain` gave a rate for a dead ToR.

Figures:

- The rate model dropped traffic that fits, and frames that were sent within a lease but arrived after it. A circuit lost up to its last 5 ms, and `crosscheck` did not judge drops.
- `compare` could tie a perfect run with one that lit nothing. It now also ranks by missed share and unmet needs, and exits 1 if a schedule is never done.
- A live host aborted when its feed was over a second late. The packet engine chose relays unevenly.
- `capacity` could answer with a load that was carried though lighter ones were not.
- Replays with one `--at`, long replays and paused hosts miscounted bytes. `replay --json` gains `unanswered`.
- The metrics timed other needs than the score did, and left out `lock_us`. `tor_held_bytes` now counts only buffers.
- More circuits were counted as lit on a guess than were lit. A host whose clock was off, or drifted, gave a false "promise 2 was broken".
- Imports miscounted a connection's overlapping records, lost records with only a time of receipt, mapped IPv4 addresses by `::/0`, and took `::192.0.2.10` for another exporter.

## 0.4.0

**To upgrade,** stop every process of a cluster, then start them all from the new version. The wire is at version 6, and
different versions refuse each other. Logs and snapshots are now written at version 3. Version 2 is read, and version 1 is not.
Copy the data folders first if you may go back to 0.3.0.

### Changes to clusters

| Change | What you may have to do |
|---|---|
| `urgent_to_leader` is on by default, and collectors connect to demand-aware switches | Let ToR hosts reach controllers, and collectors reach switches. A cluster folder from 0.3.0 has `urgent_to_leader = false` in its `fabric.toml`: set it to true |
| `idle_sweep_us` is 2 ms by default, and was 5, so more moves find their ports free | A cluster folder from 0.3.0 has `idle_sweep_us = 5000` in its `fabric.toml`: set it to 2000 |
| `threshold_percent` is the [bar for a circuit](../docs/internals/planning.md#what-a-circuit-is-worth) only on an idle fabric | Expect more circuits under load |
| `replica add` refuses to grow a cluster past [twice its fewest voters](../docs/internals/storage.md#changes-of-membership), or one that began with a single replica | Use `heliostat cluster clone`. If 0.3.0 already grew a cluster that far, clone it too: `resume_risk` in `status` says so |
| A cluster shrunk or forced down to one or two voters does not resume by itself after a power cut | Add replicas, clone it at that size, or run `replica force-resume` then |
| `spare` only tells supervisors what not to start, and keeps a controller from resuming without the rest. `spare_voters` in `status` is always empty, and `resume_risk` no longer affects `healthy` | Nothing |
| A cluster is [not `healthy`](../docs/operating.md#troubles) with fewer than three of its wanted voters, or a replica whose settings differ from the leader's | Read `troubles` in `status` |
| Without a leader, `epoch`, `policy`, `planning_paused`, `pins`, `schedule_steps_left` and `target_changes_left` in `status` are null | Check `leader` first |
| `schedule unpin` is `invalid` if another circuit is pinned to one of the ports | Name the pinned circuit, as the error does |
| `cluster serve` exits 2 if its folder lacks the key of one of its processes | Copy in the machine's share, or the file that it names |
| gNMI support is a second file, `heliostat-grpc.so`, and the package depends on Debian's gRPC | If you copy the program by hand and use gNMI, put that file beside it |
| HTTP is served with Boost.Beast | `libcpp-httplib` is no longer needed |

### Changes to rehearsals, results and imports

| Change | What you may have to do |
|---|---|
| Rehearsal [charges for messages](../docs/rehearsal.md#what-things-cost), so its figures differ from 0.3.0's | Rehearse again before comparing. `message_us = 0` and `demand_row_ns = 0` make messages free |
| A ToR finds changes by [reading its counters](../docs/internals/architecture.md#demand) every half of `arrival_notice_us`, 250 µs by default. `detect` was a fixed 0.1 ms, and is now about 0.3 ms. Feeders send up to twice as many batches | Rehearse again before comparing |
| `commit` in `retarget_steps` may run during `dark` | Subtract `overlap` when adding up the steps |
| `compare` [ranks by what traffic experiences](../docs/results.md#comparing), and calls slight differences a tie, so it may name another winner | Take the winner's settings from `settings.toml` in the comparison's folder. `tied` in `comparison.json` lists a tie |
| A run whose [record is incomplete](../docs/results.md#incomplete-records) exits 1, and its score is null. That includes a ToR host that is restarted or stopped during `replay --out` or `cluster gather` | Read `complete` in `summary.json` before `score`. To test a host's failure, use `--faults`, or give `heliostat score` the ToRs to leave out |
| `trace import` stops at a record that lasts over a day, or lies over a day from the rest, as its [time is wrong](../docs/importing.md#wrong-times) | Give `--skip-malformed` to skip it, or `--max-gap SECONDS` if the time is right |
| With `--hosts-per-tor` above 1, `htsim` and `connections` imports add three columns that name each flow's servers. Large flows took the whole rack's rate, and finished too soon. The option is at most 65,535 | Import again, and set `servers_gbps` to the sum of a rack's server links. Older traces load as before |

### New

Planning:

- The [bar for a circuit](../docs/internals/planning.md#what-a-circuit-is-worth) falls as the rotors and static spines fill, so small pairs get the free ports before
  bytes drop.
- [Pairs that pause](../docs/internals/planning.md#what-a-circuit-is-worth) and soon return keep their circuits.
- The controller [learns traffic that recurs](../docs/looking-ahead.md) and lights its circuits early. `learning = "none"` in
  `[planner]` turns that off. `explain`, the metrics and the report show what was guessed, and who was right.
- [Notices](../docs/notices.md) announce traffic, so that its circuits are lit when it comes: `--notices FILE` with a trace, and
  `heliostat notices` or `/v1/notices` on a running cluster. Job schedulers have a credential that allows nothing else;
  `heliostat notices token` gives one to a cluster made by 0.3.0.
- Mirrors turn, and releases are requested, [while their stage commits](../docs/internals/architecture.md#preparing-a-move). The metrics
  `switch_prepared_circuits` and `switch_prepares_total` follow that.
- A new need [skips the collector's hop](../docs/internals/architecture.md#demand): its report goes straight to the leader while the packet budget allows, and
  otherwise a planner shard in the collector starts the mirror. `planner_shards` in `[control]` turns the shards off.
- The leader plans large bursts on several threads. `threads` in `[planner]` sets how many, 8 by default.
- A dead ToR host's ports go to live senders once its lease has run out.
- Needs go around a demand-aware switch or a collector that stalls, after 20 or 30 ms.

Switches and ToRs:

- Switch agents [drive devices over gNMI](../docs/switches.md), listed in `devices.toml`. `heliostat device` emulates one, and `run --gnmi` starts
  one for each demand-aware spine. No physical switch has been tried.
- A restarted agent adopts its device's circuits, and a rebooted device gets its matching back without a controller.
- Optics can have [lock times, varying move times, failed moves and failed ports](../docs/switches.md#timing-and-faults). The planner goes around
  a failed port, and `status` names it.
- ToR agents [drive Linux machines](../docs/tors.md) through nftables, listed in `tors.toml`. The build needs `libmnl-dev`.
- Other ToRs can have [an agent in any language](../docs/tor-protocol.md), through `api/tor.proto`. The build needs `libprotozero-dev`.
- [`scripts/lab`](../docs/lab.md) retargets real TCP traffic between network namespaces, through `heliostat device --forward`.
- `cluster init --no-emulation` gives static and rotor spines no processes.

Operating a cluster:

- A majority of replicas [resumes by itself](../docs/internals/storage.md#old-and-empty-disks) after crashes and restarts. Each keeps a small file in `/dev/shm` for that.
- A leader hands over before it stops, on `SIGTERM`, `cluster restart` and the new fault `stop`.
- Under steady load, a leader that had been punctual is [replaced sooner](../docs/internals/architecture.md#the-log) when it falls silent.
- `cluster clone` makes a cluster with another number of replicas from a stopped one.
- `cluster init` writes each machine a [share](../docs/cluster.md#shares-and-credentials) with only the keys that it needs, and
  `cluster split` writes the shares again. Copying the whole folder still works.
- New clusters have `feeder.pem`, which only feeds traffic, and `viewer.pem`, which only reads.
- `status` lists `troubles` and `notes`, and each replica's settings that differ. Metrics and alerts show paused planning,
  too few voters and unequal settings.
- The metrics `net_datagrams_total` and `net_key_updates_total`.

Rehearsals and traces:

- [`heliostat capacity`](../docs/capacity.md) finds how much more of a trace each fabric or policy carries, and sweeps a setting.
- `fabric check` warns when `servers_gbps` limits a fabric.
- Rehearsal can add seeded jitter, and [stand in for many machines](../docs/rehearsal.md#what-things-cost).
- A rehearsal skips [idle time](../docs/rehearsal.md#idle-time).
- `ready_share` and `reactive_share` in `heliostat score` and `summary.json`.
- `trace generate` writes `alltoall`, `collective`, `warm`, `flap`, `fanin` and `fanout`.
- `trace generate training` writes jobs that repeat their phases, and their notices.
- Traces may name a flow's [servers](../docs/internals/data-plane.md#forwarding), which holds it to their links.
- `trace import` reads times with a zone, and warns of long silences and of exporters whose clocks disagree.

### Fixed

Planning and clusters:

- A replica that was restored with its cluster file, from before the cluster had more than doubled, acknowledged writes that were then lost.
- Steady traffic to more peers than a report lists moved circuits for ever.
- A pair whose rate climbs, or a flow that ends, was reported 5 to 30 ms late.
- Demand from before a ToR host's restart could replace its new demand.
- `cluster restart` slowed a loaded cluster, moved the lead up to five times, and went on to the next collector before the leader had
  reached the last.
- A cluster on one machine collapsed beside a few busy programs. Each process now has its own session.
- `status` named the policy of the local file. The live page showed "Healthy" when `status --check` failed, or traffic was dropped.
- `up` waited two minutes for replicas that could not start, and did not say why.
- A power loss could undo the owner and mode of an edited `cluster.toml`.

Security:

- HTTP connections without a token, or with another token, could lock an operator out.
- A local program that bound the name of a process's Unix socket cut that process off.
- Any switch could raise the Raft term without bound.
- Long connections never replaced their TLS keys.

Rehearsals, results and imports:

- The simulator dropped traffic that fits: many small pairs into one ToR, senders that took over from each other, or a busy job on
  neighbouring ToRs. The peak buffer could be more than was offered.
- The bound on bytes lost with a process was too loose to fail.
- A report's worst ToRs were ten that had dropped nothing when the bytes were lost at a dead host or switch.
- A `replay` or `gather` that waited for its `--at` spoilt the record of a run beside it. A flood of flows overflowed a host's
  events, huge rows crashed the scorer, and a recorder on a slow link fetched the same events many times.
- An import stopped at a zero date, counted a flow twice if one exporter recorded it at ingress and egress, and made replies
  of an exporter's [mirrored bytes](../docs/importing.md#traffic-recorded-twice).
- `--out` replaced a link that led nowhere, or to a closed standard output, and made a private file readable by others.

## 0.3.0

**To upgrade,** stop every process of a cluster, then start them all from the new version. The wire is at version 5. Stored
formats are unchanged.

| Change | What you may have to do |
|---|---|
| A controller marked `spare` cannot become a voter | Before starting, remove `spare = true` for every voter, on every controller's machine: no supervisor starts a spare. `spare_voters` in `status` names only the running voters that are still marked, and the cluster is not `healthy` until none is. `replica add` edits the copy that it is given |
| After a power cut, a cluster waits if too many non-members are down and not spare | Set `spare = true` for replicas removed earlier. `resume_risk` in `status` names them, and the cluster is not `healthy` until then. `replica remove` and `replica force-resume` now mark them in the copy that they are given |
| A ToR hears of a restless pair's small swings at the end of its step, and bursts are staged in another order. A rehearsal's figures differ slightly from 0.2.0's | Rehearse again before comparing |

New:

- ToR hosts leave a collector that has lost the leader.
- A burst of needs is staged sooner.
- Warnings name any epochs that `schedule.jsonl` lacks.
- Edits of `cluster.toml` follow links, keep its mode and owner, respect a read-only file and take turns. A refused `replica add` undoes its edit.
- Without a majority, `status` gives the whole `force-resume` command, and says if a silent voter is marked spare.

Fixed:

- A minority of old or wiped disks could lose a committed schedule in a cluster that had more than doubled, or beside a replica that
  0.1.0 removed while it was down.
- `schedule.jsonl` could lack its last stages if the replicas were down, or a stage that a forced resume gave up, or the one from `clear-halt`.
- A running controller that was no member held up `up`, `cluster wait` and `cluster restart`, and drew a warning from `replay`.
- `replica force-resume` could not be run without numbers, as `status` advises for damaged disks.
- With clocks apart, stages around a change of leader could be timed by the wrong clock.
- A live run on one machine collapsed if another program kept a few cores busy, or if rates changed so often that the feeders fell behind.

## 0.2.0

**To upgrade,** stop every process of a cluster, then start them all from the new version. The wire is at version 3, and
different versions refuse each other. Logs and snapshots are now written at version 2. Those of version 1 are still read, but
0.1.0 cannot open a data folder afterwards, so copy it first if you may go back. Other formats stay at version 1.

| Change | What you may have to do |
|---|---|
| Idle circuits are [swept away](../docs/internals/planning.md#placing-circuits) while others move | Set `planner.idle_sweep_us = 0` to keep them up |
| The planner is faster, and its stages are of one size. A rehearsal's figures differ from 0.1.0's | Rehearse again before comparing |
| `applied_epoch` in `status` is the switch's own answer, and null without one | Allow for null |
| A trace with no `duration_us` is refused if another column looks like a duration | Convert that column, or add an empty `duration_us` |
| Growing from three replicas to five, or five to seven, waits for earlier voters that have missed a change | Do as `replica add`, or `learner_waits` in `status`, says |
| A halted controller refuses pins, pauses and resumes, as it did schedules | Run `replica clear-halt` first |
| Empty arguments are refused, and `010` means ten | Leave out a flag that has no value |
| `cluster init` gives the control path machines of its own | Nothing; existing cluster files keep their placement |

New:

- A rehearsal can [lose reports](../docs/rehearsal.md), and results count `circuits_stale`.
- `trace import` reads nfdump's `csv-fast` layout.
- Without a majority, a request is usually refused in 250 ms.

Fixed:

- After a change of replicas, old or wiped disks could bring an earlier membership back, and lose a committed schedule.
- A second replay on a running cluster could report a wrong completion time for a flow.
- `schedule.jsonl` could lack a stage that a replica reported late after an outage, and `replay` did not record from added replicas.
- With clocks apart, a change of leader or a restarted host could shift times in the results by their offset.
- After a majority had restarted, two candidates could split the vote again and again.
- At 16,384 ToRs the leader could pass its packet budget.
- A pause or a pin could be `done` while an earlier stage could still move circuits.
- A leader could take late copies of old replies as signs of life, and so fail to step down.
- A run with `--schedule` could end before the last step's circuits were lit.
- Result files could be lost to a power cut, as their folder was not synced.

## 0.1.0

The first release. Every stored format is at version 1: schedules, results, cluster files, the replicas' logs and
snapshots. So is the wire.
