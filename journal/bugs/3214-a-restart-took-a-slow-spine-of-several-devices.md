# 3214. An unforced restart took a needed spine whose several devices were slow

**Found by** a model that tested the fix of [3206](3206-a-restart-took-needed-switches.md), which left this case out.

**How it showed.** While Sets were slow on all four devices of a spine, `cluster restart` took it for idle and restarted it at once. 7.9 GB dropped.

**Cause.** That of [3213](3213-twins-on-spines-of-several-devices.md): slowness was sought only among the agent's faults.

**Fix.** Without `--force`, a switch goes first only if one record says both that it does not serve and that none of its devices is slow. Those were two answers before, and a device could turn slow between them.

**Cost.** A spine whose devices hang needs `--force` until the agent has given them all up, as a spine of one device does. The test takes 11 s.

**Tests.** `test_slow_sets_do_not_get_a_needed_cabled_switch_restarted`, the finder's, seen to fail first.
The finder also saw that the second half of 3206's test started no slow Set, as its request had a timeout of 0 and was refused. It now has 0.05 s.

**Later.** The command matched the wording of the faults. The record now has `has_slow_device` and `has_twin`, within wire version 10.
The test gives the command 4 s, where the finder's gave 10. That is as strict, since the wrong restart comes before any wait: with the flag ignored, it failed three times of three.
It could pass on a command that ended early, and could fail if its request of 50 ms never reached the leader. It now checks how the command ends, and repeats the request until it is committed.
