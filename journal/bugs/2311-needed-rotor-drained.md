# 2311. A drain of a needed static or rotor spine does not wait (open)

**Found by** a model that tested the core. It was called safe, and 2.6% dropped.

**Cause.** Hosts route around such a part as soon as its drain commits, and nothing checks room.

**Open.** No fix was tried. Hosts would have to go on using the part until the leader has found room, as they do with circuits, and the log would have to record that. The estimate is so cautious beside drained rotors that many harmless drains would then wait, so this belongs with the trial that [2308](2308-estimate-of-room-errs.md) needs. Planning does now light circuits after such a drain, so it drops for good only if ports are short.

**Tests.** `test_a_drain_waits_while_its_rotor_is_needed` is expected to fail.
