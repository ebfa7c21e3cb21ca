# 289. A growth could give undrained ToRs to a drained host

**Found by** a model that tested the operator's tools, as a lead. A model that fixed bugs repeated it on real processes.

**How it showed.** ToRs 4 to 7 were drained, so their host was safe to switch off. A growth to 24 ToRs was accepted, and gives that host ToRs 6 to 11.

**Cause.** A growth deals the ToRs out anew, and its check looked only at paths.

**Fix.** It is `invalid` while a host whose ToRs are all drained would get one that is not.

**Not taken.** Refusing such a drain while a growth waits. A growth cannot be withdrawn, so one that is never carried out would bar the maintenance of hosts for ever.
Start every host for the restart; `status` names one that is missing.

**Cost.** Undrain such a host before a growth.

**Test.** `test_a_growth_gives_no_undrained_tor_to_a_drained_host` in `tests/e2e/test_recovery_on_machines.py`.
