# 3219. After every log was lost and restored, pins were listed but stayed dark

**Found by** the checker that a model wrote to test the core, in 2 of 15 runs on a loaded machine.

**How it showed.** On a duplex fabric with two fibres to a bundle, a pin that was listed but not lit was gone after every log had been lost and restored. A run on a duplex fabric with scarce fibres failed five checks, one of them 28 times. Both records were lost, so what follows is what new runs on that fabric showed. That they are the same failures is likely, but not proved.

## The pin

The recorder was made to lose every log and restore a backup, under traffic and faults. No restore ever dropped a pin from the list, whether it was lit, dark or waiting. But in 6 of the 11 losses with pins, some were missing from the wiring 1.5 s after `restore` and `replica clear-halt` were both `done`. In the case that was followed, they stayed blocked, and so did the restore, which kept new reservations out.

**Cause.** Clearing the halt rewired the switches to the new log, which was empty. The restore's circuits then came as any schedule's do, while planning ran. With no circuits, every heavy pair lacks room, and a new planner lets a pin wait for such a pair at its ports. So planning took the ports, and its traffic then kept them. The equipment has no part in it.

**Fix.** The leader commits the restore's step and its circuits just before the entry that clears the halt. The switches go straight from their circuits to the backup's, and those that both have stay lit. In the same runs, 1 of 12 losses still lacked a pin, whose switch was down. [3231](3231-restored-pins-of-a-switch-that-is-down.md) fixed that.

**Cost.** That rewiring waits for no traffic, so a pin or step that was still waiting when the backup was taken is carried out too. No format has changed.

**Wrong guesses.** That a restore leaves out a waiting pin for lack of fibres: pins get them first, and no request lets pins outnumber them. And that one heavy pair would show it. That took a burst at the pin's port, or a receiver with two heavy senders.

**An option not taken.** Making the restore a staged schedule would commit the circuits of a switch that is down, and bring back [3190](3190-a-backup-called-open-requests-done.md).

**Test.** `RestoredUnderTraffic`, in `tests/sim/restored_wiring_test.cpp`. The cases of a cleared halt, another leader and a switch that was down failed first, with and without scarce fibres.

## The five checks

Of eight new runs, four failed. Each time the checker forbade something that the manual allows.

| It said | What had happened |
|---|---|
| A job is on a drained part, 30 and 63 times | The drain still waited for the job's new circuit |
| A job was rearranged for no reason | By such a drain, 1.5 s after it was asked for |
| A job had lost its circuit | Its time ran out between two lists, and it was made again on the same spine |
| The same, 20 times | A drain made it swap ports, traffic held the swap up, and it was undone. It had made progress once, so the circuit was dark for 2.5 s. See [3198](3198-a-swap-waited-for-its-own-traffic.md) |
