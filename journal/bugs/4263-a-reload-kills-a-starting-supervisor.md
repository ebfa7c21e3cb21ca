# 4263. A reload kills a supervisor that has only just started (open)

**Found by** one chance failure of `test_nor_is_one_that_was_added_after_the_other_folders_were_copied` on a busy machine. The spare's machine logged nothing after its start, and none of its processes ran.

**How it shows.** `cluster serve` died of a `SIGHUP` that came 5 or 20 ms after its start, and survived one at 50 ms or later. A busy machine widens that window.

**Cause.** The supervisor handles the signal only once it has read its share. Until then the default action applies.

**Why it stays.** No fix was built. Blocking the signal as the command begins would narrow the window, but not close it: only the parent can do that.

**Cost.** That machine's processes do not run until the supervisor is started again.

**Test.** None. The test above reloaded a supervisor that it had not seen running, and now waits for the whole cluster first.
