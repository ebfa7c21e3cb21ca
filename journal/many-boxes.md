# Shares and `status` with thousands of boxes

## The problem

Every share held the whole cluster file, which is 1.3 MB at 16,384 boxes, or 21 GB in all. `status` shook hands with every host, one a millisecond, so it took 4.5 s at 4,096.

## Shares

| Option | Outcome |
|---|---|
| Ranges of names in the cluster file | Not built. Real machines' names follow no rule |
| Links to one file | Not built. It saves space only until the shares are copied out |
| Each share names only its peers | Not built. Collectors, switches and gateways admit hosts by the file, and are only 2% of the machines |
| **A machine with only ToR hosts lists no other host** | Chosen, beyond 1,024 hosts. Smaller clusters keep every command on every machine |

Commands refuse such a share unless they are marked as needing no other host, so a new command cannot quietly act on a part of the cluster.

`cluster init --no-emulation` for 16,384 boxes took 30 s on a busy machine, against 52 before, and wrote 1.5 GB. A box's files have 29 kB. That is without a ToRs file, which still goes whole into every share, since a Linux ToR needs the prefixes of all the others.

## `status`

| Option | Outcome |
|---|---|
| Dial faster | It cannot reach 1 s. The client's own handshakes take about a millisecond each |
| Hosts flag trouble in their reports, and the client dials only those | Not built. Each field that `status` reads would need a rule for what is trouble, and sums such as drops would be lost |
| **Each collector asks its hosts for their whole records** | Chosen. `status` judges exactly what it did before, over connections that are open anyway |

Only hosts that no collector hears are dialled. At first a sample of 128 stood for them, and the figures below are of that. It [misjudged the others](bugs/4623-a-boxs-share-misses-other-boxes-drops.md), so all are dialled now unless they are drained. Emulated hosts answer on a thread that no collector reaches, so they are still dialled.

With 4,096 boxes laid out, 92 of them on, and all 45 collectors running, `status` took 0.56 to 0.61 s on a machine with 8 idle cores, and 1.2 to 1.4 with none. It used 0.3 to 0.5 s of processor time. It was not timed with every box on.
A replica's own survey, for the live page and `/healthz`, still keeps a connection to every host.
