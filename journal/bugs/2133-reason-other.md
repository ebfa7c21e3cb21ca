# 2133. A refusal's reason was `other` where the manual names one

**Found by** a model that tested the core.

**How it showed.** For a token without the permission, a restore that pins a drained part, and a large schedule that displaces a reserved circuit.

**Cause.** Two places never set the reason, and three rebuilt a reply or an error without it.

**Fix.** They set it or pass it on. So does the refusal of a backup during a halt.

**Cost.** None.

**Tests.** `test_a_refusal_names_its_reason` in `tests/e2e/test_access.py`, and `APartThatIsRefused...` in `tests/sim/large_schedule_test.cpp`.
