# 4963. A dial opened up to eight sockets, which kept a crowded network jammed

**Found by** [counting the packets](3317-a-crowded-start-is-sometimes-late.md#where-the-packets-go) of a crowded start.

**Cause.** So that a lost packet costs little, a dial in `runtime/system/sockets.cpp` opened another socket after 30, 90, 210 ms and so on. That is five in 0.5 s, and eight in the 4 s that a crowded process allows.
Where packets are only queued, each extra socket costs at least a request, an answer and a reset. A start that needs 550 connections opened 1,800 to 4,400 sockets, most of them in its first second.

| Option | Evidence | Outcome |
|---|---|---|
| One socket for every dial | Two starts at 4,500 packets a second did not jam. But a lost packet would cost a dial 0.5 to 1 s on any network | Rejected |
| Learn the round trip, or of a crowd, and dial by that | Not built. The queue passes 2,000 packets within 0.6 s, and those who dial most start last, so they have opened their sockets before their first answer | Rejected |
| Wait 30 ms for each unanswered dial of the process | Ready in 7.2 and 8.0 s at 6,000. But a command that finds two replicas dead would repeat a lost packet after 210 ms, and not 30 | Replaced by the next |
| The same, for each beyond four | Below | Chosen |

**Fix.** One lost packet leaves one dial unanswered, and a queue leaves them all. So a process counts its unanswered dials. With up to four, they open sockets as before. Each one more asks for 30 ms more of silence before a further socket.
A host's other addresses are still tried at once.

**Gain.** 20 hosts, started by turns with the two programs, ahead of other work on a machine at a load of 140 to 200.

| Packets a second | Program | Starts | Ready after, s | Longest queue | Sockets opened |
|---|---|---|---|---|---|
| 6,000 | Before | 8 | 8.6 to 12.8 | 2,400 to 4,700 | 1,800 to 3,700 |
| | After | 7 | 7.6 to 9.9 | 2,000 to 2,900 | 1,000 to 1,200 |
| 5,500 | Before | 8 | 11.8 to 22.9 | 2,900 to 6,200 | 2,100 to 4,400 |
| | After | 8 | 10.3 to 11.8 | 1,900 to 2,800 | 1,100 to 1,400 |

Later, at a load of 55 to 75, 12 more starts at 6,000 took 7.4 to 9.1 s, and four at 5,000 took 16 to 23 s. None was on an idle machine, and 4,500 was not tried again.

**Cost.** By arithmetic: a process that has lost many peers at once finds them again by the kernel's resends or its next dial, within about 1 s, where it took up to half of that. A lost packet costs it as much meanwhile.

**Test.** `DialTest.ManyThatAreUnansweredOpenOneSocketEach`, seen to fail first, and `AFewThatAreUnansweredOpenFurtherSockets`.
