# 787. A finished schedule stayed `committed` while planning kept its switch busy

**Found by** a model that tested the promises. With planning on, a schedule was answered `committed` for 100 s, and `done` only after a pause.
One device had SONiC's habits. Some 23 of its 32 ports were moving at any time, and its `settled_epoch` trailed by 7 s. Each repeat of the request waited 2 s.

**Causes.** There were three.

1. Each repeat took the switch's newest epoch as the one to wait for, even if the log had long said that the request was held. With the switch dead, such a repeat never ended.
2. `settled_epoch` speaks of every port, and a port that is aimed anew before it has lit holds it back for as long as that goes on. So a schedule, a cancel, a restore and a drain all waited for the planner's moves on other ports.
3. A drain gives the policy the time of one move to replace its circuits, and every drain that followed, even of the same part, began that time anew. On a slow device, a drain that was asked for again and again never ended.

**Fix.** The repeat of a request that the log calls held is `done`. And while planning runs, a request waits for light only on its own circuits, and otherwise until each port has been seen rid of its earlier one.
A schedule looks only at the ports that it names. A drain, a cancel and a restore look at all, as a new leader cannot know which they changed, but each port need be clear only once. With planning paused the switch comes to rest, so that wait is as it was.
The policy's time begins anew only when more circuits have to go.

| Not chosen | Why |
|---|---|
| Let the switch count a port as settled once it is aimed anew | It may still hold the circuit that a drain waits to see gone |
| Wait for one status in which no port has an old circuit | On a busy device there may be none |
| Keep the awaited epochs in the log | Mends the first cause only, and needs a new entry |

Wrong guesses: the drain's test still failed after the first two were mended, and twice we blamed the test for waiting too little. It had found the third.

**Tests.** `BusySwitch.*`, in which a move takes longer than a client waits.
