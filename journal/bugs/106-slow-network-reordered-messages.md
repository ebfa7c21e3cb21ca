# 106. A rehearsed slow network reordered messages

**Found by** a model that tested the rehearsal commands.

## How it showed

With `network_gbps` and no fault, flows lost 260 MB as `link_lost`, and some never finished.

## Cause

A message that had to wait for the receiver's link was put back in the mailbox with a later time. If the receiver was busy past that time, the next message found its own wait
already over, and was handed over at once, ahead of the first. Messages that carry demand had the same short cut.

## Fix

A message whose time moves always takes its turn in the mailbox again.

## Cost

One more heap operation for such a message. Digests of rehearsals change.

## Test

`test_a_slow_network_keeps_messages_in_order`. Both scripts pass.
