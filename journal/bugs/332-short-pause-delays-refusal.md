# 332. A client that was paused for 200 ms was refused after more than a second

**Found by** a model that read the fix of [30](030-starved-machines.md), which caused it.

**How it showed.** With no replica answering, a pause from 690 to 890 ms put the refusal at 1,040 ms. Promise 4 excepted only a pause for most of that second.

**Cause.** After any pause of 150 ms, a call listened for 150 ms more, however long it had listened and however late it was.

**Fix.** A call that had listened enough before the pause listens anew only until 900 ms. It still takes the whole 150 ms if the pause lasted half a second, or if the second is over.

**Cost.** A call that wakes between 900 and 1,000 ms refuses on what it has heard, with no new question. Promise 4 now also excepts a client that is paused as the second ends, which can answer nothing.

**Tests.** `PausedCall.IsRefusedWithinASecond...` and `Call.AsksAgainAfterAPauseThatEndsPastItsDeadline`.
