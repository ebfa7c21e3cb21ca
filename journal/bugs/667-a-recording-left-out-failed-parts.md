# 667. A recording left out failed parts

**Found by** a model that tested the core. It was never released.

**How it showed.** With a switch down, the live fabric dropped 4.8% and the rehearsal nothing.

**Cause and fix.** The state had no place for them. They are now drains. [recording.md](../recording.md) has what else was tried.

**Test.** `test_it_records_the_leaders_settings_and_the_parts_that_have_failed`.
