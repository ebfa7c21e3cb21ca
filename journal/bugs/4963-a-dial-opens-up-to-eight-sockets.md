# 4963. A dial opens up to eight sockets, which can keep a crowded network jammed

**Open.** Found by [counting the packets](3317-a-crowded-start-is-sometimes-late.md#where-the-packets-go) of a crowded start.

**Cause.** So that a lost packet costs little, a dial in `runtime/system/sockets.cpp` opens another socket after 30, 90, 210 ms and so on. That is five in 0.5 s, and eight in the 4 s that a crowded process allows.
Where packets are only queued, each extra socket costs at least a request, an answer and a reset. In two jams at 4,500 packets a second, 1,500 and 2,000 of about 4,000 opened or closed a connection.
It is the likely cause of the one start in 14 that still failed at 5,500, in which all the client's dials timed out. That start's packets were not counted.

**Tried.** With one socket for every dial, two starts at 4,500 had 9 such packets a second, and no resends. Neither was ready, for another reason.
It was not kept, as a lost packet would then cost a dial 0.5 to 1 s on any network.

**Next.** Open one socket where the process knows of a crowd, and let a client learn of one. The first dials come before anyone knows, so this may gain less.
