# 3164. A circuit on trial idles longer without a majority than 0.7.0 promised (open)

**Found by** a model that read the changed promises.

**How it shows.** Every replica dies while a circuit rests. It carries nothing for up to `quiet_after_ms`, 250 ms. In 0.7.0 no circuit idled for more than `stuck_after_ms`, 20 ms. If that trial would have failed, traffic drops for that long.

**Cause.** The leader repeats a rest once a heartbeat, and the switch lets it lapse after four. Promise 4 was reworded to allow that.

**Not yet tried.** Rests could lapse after `stuck_after_ms` and be repeated several times within it. But each stall of the leader for 20 ms would then break every trial, so a lapsed rest would have to keep the time that it has earned.

**Test.** `Trying.RestsLapseAsSoonAsPreparedCircuitsDo`, an expected failure.
