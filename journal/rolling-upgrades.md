# Upgrades that roll

## The problem

Every release up to 0.9.0 needed a full stop, and going back lost every request since. Peers refused any other wire version, and a replica rewrote its folder at boot.
Messages and entries are positional, so one added field makes all later bytes unreadable.

## What is written

| Option | Verdict |
|---|---|
| Tagged fields everywhere, as in the stored requests | Tolerates new fields, but not new kinds or new ways to apply an entry. It also puts a tag on each field of the hot path. Not built |
| Each connection agrees on a version | A gateway forwards without decoding, and a log outlives every connection. Not built |
| **All write the cluster's version, which only `finalize` raises** | Taken. Until then the new release's bytes are the old one's, so going back needs no conversion |

The version was to be in the frame's header, which has seven bits for it. That would have had to pass through the bulk queue, the stream that repeats messages after a move, and the packed reports.
One byte at the front of each message needed no change in any of them. Entries, snapshots and backups already began with a format number below 11, so that byte became the same version. A snapshot therefore needs no field for it.

A `Since` field in bytes that name no version stops the program. A default would have dropped such a field silently.
The first real use came at once: a credential's limits are `Since<11>`, and logs of 0.3.0 to 0.8.0 read with no frozen copy of the keyring.

## How the version spreads

| Option | Verdict |
|---|---|
| Inside the keyring, as planned | A keyring of another log replaces the one held, and a blank one is never sent. The version must do neither |
| Any frame of a later version proves it | One leaked ToR key could then shut the old release out, and end going back |
| **The handshake, and one frame when it rises** | Taken. Each end offers the versions from the one it writes, so ALPN yields the later. A process adopts it only from a peer that may grant it a keyring |

A client has no version until its handshake, but used to encode before it. It now holds its messages until then, in a release that has two versions.

## What we had missed

**Supervisors talk too.** They ask the replicas whether a spare is needed, and answer `/readyz`. After `finalize` an old one would never have started a spare again, and nothing would have said so.

| Option | Verdict |
|---|---|
| Answer old clients for ever | Fails one release later |
| Have the operator restart each service | Stops a machine's processes together, with no drain |
| Exec the new file as soon as it is installed | A release that cannot supervise would stop every machine at the same moment |
| **Exec it after starting a node from it** | Taken. A rolling restart then stops at the first bad machine. The children stay, and are found again by `nodes.json` and `waitid` |

**An old program with an empty disk** cannot reach a finalized cluster, but `status` reaches it, since a command reads both versions. The test expected a refused handshake, and waited for ever.
`status` now compares each process's release with the cluster's version.

`cluster restart` has each process run the installed file first. So it restarts nothing if that is too old, two releases ahead, or does not run.

## The stand-in for the next release

A second whole build costs about 3,900 processor seconds. `heliostat-next` links the same objects with another `cluster_version.cpp`, of five lines.
So the field that it adds must be in every build: one `Since<12>` byte ahead of each versioned value, which moves all later bytes. A few files compiled with another flag would have given one struct two layouts.

It shows that each byte is read and written under the right version. It cannot show that a real release keeps the rules for new kinds and new behaviour. The golden bytes catch a changed layout, but not two fields of one type that swap places.

**The fault simulation** links its own `newest_version()` too, which answers for the node whose code is running. In one trial, nodes restart into the next release and back under the usual faults, and a replica may return with the earlier one after `finalize`.
Its first 600 seeds found nothing. It catches an entry, a snapshot or a backup that is written in the writer's own version. The negotiation is in the transport, which it does not run, so its messages all have the earlier version.
The log's frames, the memo, a switch's fence and a host's drains keep format numbers of their own, and do not differ in the stand-in.

## What was measured

One run each, on a busy machine. "Emulated" is 16 ToRs on five loopback machines with two gateways, each ToR sending 160 Gb/s.

| Case | Lost |
|---|---|
| Emulated: controllers, collectors, gateways and switches upgraded | No byte |
| Emulated: up and back again, with a request every 0.3 s from each release in turn | No request, and none needed a repeat by its caller |
| The same with killed leaders, emptied disks and a killed `cluster restart` | No request |
| Emulated: `finalize`, and then controllers and gateways restarted | No byte |
| The lab, with 8 Linux ToRs: every process upgraded and finalized in 25 s, beside datagrams on a pair with pinned circuits | No datagram, and none met a dark link |
