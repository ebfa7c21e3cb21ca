# 16. Damage to a lone replica's last record passed for a torn write

**Found by** a model that tested the core. The journal knew of it.

**How it showed.** One flipped bit in the record of a confirmed pin, and a reboot: the pin was gone, and `status` was healthy.

**Cause.** Only a later record says that an earlier one was durable, and the last has none. With several voters that is just one old disk.
With one, it is the only copy.

**Fix.** A lone voter writes the durable length of its log to a file of its own, and commits only what that covers. A boot that finds less
reports damage, and waits for the files or for `force-resume`.

Two other ways lost. A second copy of the record in the same write needs one sync, and could repair the damage, but it mostly shares a
sector with the first. A small record after it shares that sector too.

**Cost.** A commit of a lone voter takes two syncs. Other clusters pay nothing.

**Tests.** `NoticesDamageToAnyByte...` and `TakesNoTornWriteForDamage` in `tests/consensus/damage_test.cpp`.
