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

A line that is queued is lost if the process is killed in the next microseconds. Exits wait 250 ms for the queue.

Looked at and left: a scrape costs the loop one system call for each connection, a survey one small record, and a turn
takes at most two steps of incoming handshakes. All are bounded.

## Certificates for Safari

Safari refuses a server certificate that lasts over 825 days. The authority's key is thrown away at set-up, so none can be renewed, and
short ones for all would stop the cluster after two years. Each replica therefore gets 20 more certificates for its one key, of 800 days each and
400 days apart, and shows browsers the one centred nearest today. Peers still use the long one. No Safari was at hand: the test checks the dates, with Chromium as the browser.
