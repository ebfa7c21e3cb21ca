# 417. During a halt, a restore that had been replaced was `done`

**Found by** a model that read the code, and repeated on real processes.

**How it showed.** A restore ended `replaced`. The log was lost, and brought back from a later backup. During the halt, a repeat of the first restore ended `done`.

**Cause.** A halted controller answered every committed restore with `done`, as it cannot wait for the switches.

**Fix.** It does not if the log records that the restore was replaced.

**Cost.** None.

**Tests.** `Access.ARestoreThatWasReplacedIsNotDoneDuringAHalt`.
