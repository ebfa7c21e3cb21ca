# 666. A recording had the local file's settings

**Found by** a model that tested the core. It was never released.

**How it showed.** After an edit of `link_gbps` that was not yet in force, it rehearsed to 40% dropped.

**Cause and fix.** Only the settings that change live were taken from the leader. Now all are. [recording.md](../recording.md) has what else was tried.

**Test.** `test_it_records_the_leaders_settings_and_the_parts_that_have_failed`.
