# 4242. A fresh history could lack the case that a forgery needed

**Found by** CI, once, in `test_a_forged_history_is_caught`. The record was not kept, and the failure was not reproduced.

**Likely cause.** Six files forged the history that they had just recorded. A forgery changes certain events, and chance decides whether a recording has them.
In fresh recordings `rollouts_inherited`, `rebooted_devices_restored`, `lost_epochs_halt` and `dry_runs_name_the_dark` each had one case, and `devices_outlast_agents` had none.

**A second fault.** A forgery passed if its check failed, even if it had failed before. On a loaded machine `lit_circuits_usable` and `badly_linked_leaders_yield` failed before any forgery, so theirs showed nothing.

**Fix.** Forgeries use the histories in `tests/history/stored`, and must add violations. They need no clock now, and run beside the compilers.
The live recordings must still exercise their checks, and three episodes wait for what that takes:

| Episode | Waits for |
|---|---|
| `majority` | Two more scrapes. `circuits_carry` needs two that are over 0.5 s apart, and they come every 0.4 s |
| `device_reboot_without_majority` | A schedule that is done. It then takes a device that has circuits, once a look at them is recorded |
| `switch_agent_restart` | Two recorded looks while the agent is dead. No test had played this episode |

**What is less strict.** A forgery of a fresh recording also showed that the recording had a case for its check. The live tests now assert that for the untimed checks.
They do not for timed checks, which they never judged. No episode awaits the cases of reservations, but two recordings each had 18 or more for each check.

**Left open at first,** and [since mended](../idle-circuits-and-stalls.md). The timed check `lit_circuits_usable` is older than trials. Both recordings with outside agents broke it, 13 and 18 times. In the one case that was followed, a circuit was lit and unused for 4.8 s,
just after status had shown its removal as blocked. That fits a trial, for which the manual allows 5 s. The history does not record trials, so the check cannot excuse them yet. No test runs it on a fresh recording.
