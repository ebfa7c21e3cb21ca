# 189. A replay missed unreachable pairs unless most hosts were cut off

**Found by** a model that tested the rehearsal commands.

## How it showed

Two hosts of four were cut off from every static and rotor spine. `status` counted 184 pairs with no path, and the replay none, with exit 0.

## Cause

The fix of 104 judged each switch as a whole, by a vote of the hosts.

## Fix

The recorder also keeps the single links that a host has been unable to use for a heartbeat or more, and counts pairs with the function that `status` uses. A first version waited for `quiet_after_ms`, and so missed any cut of under half a second. A second called promise 3 broken as a healed host's links came back one by one, so a host must also have reached some spine for that long.

## Cost

More combinations of failures to judge at the end of a run with faults.

## Test

`OneHostThatIsCutOffFromTheStaticAndRotorSpinesHasNoPath`, which failed under that first version. The tester's script passes: both count 184.
