# An electrical always-on network

## The problem

No real pod has rotors or static optical spines. It has circuits beside an ordinary packet network, and a buyer's first question is how it compares with that network alone.
Both fabrics were refused, as some pair had no static or rotor path.

## Where its frames go

Emulated bytes travel between processes, and a host had links only to spines. These were weighed on paper; only the last was built.

| Option | Verdict |
|---|---|
| Any spine's process carries them, as it does notes | The baseline has no spine. And killing the demand-aware switches would take the always-on network with them |
| Hosts send to each other | Links grow with the square of the hosts, need a second kind of byte account, and leave the link model with no home |
| One more process | Its loss breaks promise 3, so placement on machines would refuse every such fabric |
| **Two more processes, either of which carries all** | They reuse the frames, accounts, gateways and failure detection of a rotor. Capacity does not depend on how many run, as a real network's redundancy is not what is being studied |

They are numbered after the spines, so no spine's number changes, and `spine_count()` leaves them out. So schedules, drains and the log cannot name them.

## Its capacity

Three limits, each enforced where it is already known.

| Limit | Where |
|---|---|
| A ToR's link in | The sender shares it among its queues, after every other path |
| The core | The link model, which alone sees all ToRs. It shares the core evenly, and holds senders back. With no answer, a sender keeps to its even share |
| A ToR's link out | The receiver's book drops streams, and its sink holds flows back |

A real core that is overfull drops packets, where this one has them wait and drop at their source. The bytes delivered are the same in a steady overload. Racks in one pod of a real Clos also bypass its core, which this ignores.

The packet engine has the same three as links that send one packet at a time. Both engines deliver within 1% below and 5% above the arithmetic on the cases of `packet_network_test.cpp`; the excess is what buffers hold when the traffic ends.

A random sweep against packets then found the core carrying 8.7 Gb/s where it had 6.25. The link model gave each pair its share, and the sender trusted those to add up. But the model puts a stopped pair's backlog with its ToR's spread traffic,
so that pair had no share, and took the whole link. A sender now also keeps its sum within the shares, or its even part of the core if that is more. A test of five such ToRs went from 67% too much to within 5%.

## The planner

It counts the link as room for a pair that loses its circuit, and the core as room in the fabric. Without that, it took every fabric with no rotors to be full, so no drain of a used circuit could end.
