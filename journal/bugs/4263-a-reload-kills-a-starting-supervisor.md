# 4263. A reload kills a supervisor that has only just started

**Found by** one chance failure of `test_nor_is_one_that_was_added_after_the_other_folders_were_copied` on a busy machine. The spare's machine logged nothing after its start, and none of its processes ran.

**How it shows.** `cluster serve` died of a `SIGHUP` that came 5 or 20 ms after its start, and survived one at 50 ms or later. A busy machine widens that window.

**Cause.** The supervisor handled the signal only once it had read its share. Until then the default action applied.

**First fix.** The command blocks the signal as it begins, so a large share or a slow disk no longer widens the window. The time in which the program is loaded remained, and no code in it can close that.

**Fix.** The sender closes it. `cluster reload` signals only the process that holds the supervisor's lock, which is taken after the signal is blocked, and waits up to 30 s for one. The systemd unit and the manual use it.
Telling systemd when the supervisor is ready would have helped only there. A bare `SIGHUP` still reloads, and in that window still kills, as it does any program.

**Tests.** `test_a_reload_while_the_share_is_still_being_read_stops_nothing`, which failed before the first fix, and `test_a_reload_before_the_program_has_been_loaded_stops_nothing`, which needs the new command.
