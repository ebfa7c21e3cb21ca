# 103. Bytes on a broken link were counted nowhere

**Found by** a model that tested the traffic's paths.

## How it showed

After a switch was cut off, that replay and every later one reported promise 5 broken. Separately, a host that woke and was killed 10 ms later
was charged with more than its bound.

## Cause

Only a receiver counts bytes as `link_lost`, when the next message shows it the gap. While a link stays broken no message comes, and the audit saw two running
processes that disagreed. For the woken host, the audit took all that a switch sent after its deadline as sent too late, though the switch had heard the host again.

## Fix

The audit counts what is on a link as lost if the host at its end says that it cannot use that switch. A later run leaves out what was already lost at its start,
whether it is still on the link or the receiver has counted it meanwhile. A sender that was seen to give up, and then sends again, has its deadline anew. One that never
gives up is caught as before.

## What went wrong on the way

Letting the sender count the loss in its own ledger was the first idea. But the sender cannot know how much arrived, so the two ends would count the same bytes once the link was mended.

## Cost

None in speed.

## Test

`BytesOnABrokenLinkAreLostOnce` and `ASwitchThatGaveUpOnAHostMayTryAgainOnceItWakes`. Both scripts pass; the second tries its race 12 times in a run.
