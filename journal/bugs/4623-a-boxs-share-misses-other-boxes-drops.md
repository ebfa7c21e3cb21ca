# 4623. A box's share misses other boxes' drops, and `status` blames machines that it never dialled

**Not fixed,** but for the manual. Found by a model that ran 5 of 1,100 boxes.

**How it showed.**

- The manual said that a box's share serves every command that only reads, but for `record`. `demand --drops`, `cluster wait` and `cluster prometheus` refuse it too, with a clear error. The manual now says which it serves.
- From such a share, `explain` for a pair with another box says that the drops of one ToR are unknown, as "a host does not answer, or does not remember that time". That host ran. The share lacks its address.
- From the whole folder, `status` said "No process answers on" 1,095 machines, having dialled 128 of them. They were off, but it would say the same of a box that runs and reaches no collector.

**What might mend it.** Ask for drops through the collectors, as `status` does, and name only machines that were dialled.

**Test.** None.
