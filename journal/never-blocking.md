# What else could hold up a node

The rule: a loop that moves circuits never blocks, and nothing that a client does takes what the loop needs.

| Cause | What 0.4.0 did | Chosen | Not chosen |
|---|---|---|---|
| The log's reader stops | `fwrite` blocked the loop, and the ToRs stopped | A writer thread and a queue of 256 KiB; lines beyond it are counted | A non-blocking descriptor. The flag is shared with every process that inherits the log, and does nothing for a file on a hung disk |
| A name times out | Asio has one resolver thread, so a live machine's name waited behind a dead one's: 28 s to get a circuit back | A thread for each name in flight. Known names are answered from memory and refreshed behind | A pool, which enough dead names fill. c-ares, which ignores `nsswitch.conf` |
| Names with only IPv6 | `cluster init` took a name for IPv4, and listened on 0.0.0.0 | `::` with both families, or IPv4 if the kernel has no other | Resolving at `init`, where the answer may differ |
| Uploads | Beast's string body reserves the declared length | Memory doubles as bytes come, within 256 MiB for each token | One total, with which schedulers could keep operators out |
| Descriptors | Fixed limits of 256 and 512, whatever the process's own | Each kind of client gets a fraction of the limit, read each time | Refusing descriptors above some number. A node with many peers would then take no client at all |
| `explain` starves scrapes | One allowance for a token | Monitoring routes have their own | |
| `explain`, and notices | Locked the planner or the forecaster, which is held for a whole turn, the second at a low priority | The message waits in a queue. The planner's thread answers; the forecaster stops after its slice and wakes the loop | Callbacks: a notice's checks and its journal would have been split across two threads |
| A follower needs a snapshot | Encoded and sent whole on the loop, 48 MB with the largest schedule | Pieces of 256 KiB, from the bytes that the disk's thread made. The follower's refusal of the next append asks for the next piece | A window with acknowledgements of its own. One piece a heartbeat is already 50 MB/s |

With a name server that never answers, a killed switch had its pinned circuit back after 1.1 to 1.2 s in four runs, of which the lease is 1.

A line that is queued is lost if the process is killed in the next microseconds. Exits wait 250 ms for the queue.

Looked at and left: a scrape costs the loop one system call for each connection, a survey one small record, and a turn
takes at most two steps of incoming handshakes. All are bounded. A pin or a pause that ends a planner waits for its turn to end and frees it, 1.5 to 3 ms. A follower decodes a
snapshot on its loop, while it is of no use anyway.

## Snapshots of a schedule that is still arriving

Eight million changes caused an election under load. A snapshot was due whenever the log had grown by the size of the last, so the schedule was written out at
4, 8, 17 and 34 MB. Each started a new log file with a copy, made on the loop, of all that had come meanwhile. The turn before the election took 17 ms.

| Option | Verdict |
|---|---|
| Send the parts more slowly | Only makes the copies smaller, and the upload long |
| Tell consensus that a schedule is arriving | A special case, and the snapshot would follow at once |
| **A snapshot must free as much as it writes** | Taken. While the state grows with the log, none is due. If the schedule ends first, it is never written twice |

A log of 256 MiB is compacted in any case. Old entries are freed 256 KiB a turn.

## Certificates for Safari

Safari refuses a server certificate that lasts over 825 days. The authority's key is thrown away at set-up, so none can be renewed, and
short ones for all would stop the cluster after two years. Each replica therefore gets 20 more certificates for its one key, of 800 days each and
400 days apart, and shows browsers the one centred nearest today. Peers still use the long one. No Safari was at hand: the test checks the dates, with Chromium as the browser.

Live on `drift` on a quiet host, p99 was 12.5 and 12.3 ms with 2 million changes arriving in a run of 3 s, against 12.2 and 12.3 without. Eight million, in 8 s, gave 12.4 twice and no election.
The rule's own share of that is unknown: just before it, a quiet host already showed only 0 to 0.9 ms more, in runs of 5 s. On a host that took 3 to 5% of the processor time, it was 17.0 against 14.4.
