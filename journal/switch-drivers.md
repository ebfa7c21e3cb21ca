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

Notifications and Sets are separate calls. After 1A-2B, 1A-3B, 1A-2B, a late "tuned to 2B" would confirm a dark circuit.

| Option | Why not |
|---|---|
| One move at a time for each port | Undoing a wrong prepare would cost a dark time |
| A unique name for each cross-connect | SONiC names them by their ports |
| Count only what is stamped after this Set's response | Loses the word of a device that tunes before it answers |
| Count a change of status that is stamped after the port's previous Set | Chosen |

## The token is not enough for an election id

Two boots of an agent can hold the same token, so the first one's last Set could land after the second had read the
device. So could a Set that timed out. The id therefore ranks by admission epoch, then by contact, then by token, and the
agent claims before it reads. `spec/device.pml` holds in 6,655 states, and fails without the claim, with the token alone,
without the stamps, or if it adopts a port that is not tuned. The model takes a Set to show in the state at once. A device
whose state lags behind its answer could still fool a new agent, for that long.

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

## Failed ports

A failed port is priced like a stuck one, on either side. A stuck circuit lights in the end, but this one may not, and it
would hold its healthy port and keep its epoch unsettled. So the planner disconnects it. At 64 ToRs, with a port failing
for good every 50 ms on each spine, 218 of 522 needs were never met while the planner did not know, and 0 of 523 once it did.

Bytes sent between a failure and its recall cannot be prevented, so they count as `switch_down` and not as dark-link packets.
To keep that from hiding a bug, the fault simulation demands the recall in the first message after the failure.
