# 3094. `cluster split` took equipment files that could not work

**Found by** a model that tested the connectors, as a lead.

**Cause.** Two mistakes were found only when a process started, and two never.

| Mistake | Now refused by |
|---|---|
| With real ToRs, `devices.toml` lacks a device | `cluster split`, once there is such a file |
| Two ToRs on one machine have one socket | `cluster split`. On different machines one name is fine |
| `block_value` or `unblock_value` is not JSON | Whatever reads the file |
| A rack's prefix is for multicast | Likewise |

**Cost.** None.

**Tests.** `test_split_equipment.py`, `DevicesFile.WhatDoesNotFitTheCablingIsRefused` and `TorsFile.NamesEachMistake`, all seen to fail first.
