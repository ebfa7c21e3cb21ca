# 289. A growth could give undrained ToRs to a drained host

**Found by** a model that tested the operator's tools, as a lead. A model that fixed bugs repeated it on real processes.

**How it showed.** ToRs 4 to 7 were drained, so their host was safe to switch off. A growth to 24 ToRs was accepted, and gives that host ToRs 6 to 11.

**Cause.** A growth deals the ToRs out anew, and its check looked only at paths.

**Fix.** A growth is `invalid` while a host whose ToRs are all drained would get one that is not. The first fix stopped there, and the same state could be reached
in the other order: on real processes, the last ToR of a host was drained after the growth, and called safe. Now a drain, an undrain and a restore are checked
by the same rule, for every size that the log is ready for and every step between two of them. A restore leaves out a backup's growth that breaks it, with a note.

**Not taken.** Checking at the restart, which would leave a stopped cluster unable to start with a size that it had acknowledged.

**Cost.** Undrain such a host before a growth. A growth cannot be withdrawn, so until it is carried out most hosts cannot be drained whole. Undraining the
lowest ToR first always works. A host that an earlier release let get into this state stays in it.

**Test.** `test_a_growth_gives_no_undrained_tor_to_a_drained_host` and the next two, in `tests/e2e/test_recovery_on_machines.py`.
