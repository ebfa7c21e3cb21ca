# 4941. A new file of tests replaced an old one

**How it showed.** It did not. A model that read the changes to the tests saw 82 lines deleted from `test_stalls.py`, in a commit that only meant to add tests.

**Cause.** The tests of bytes during stalls were written under a name that was taken. Five tests with 35 cases went, among them the only ones for the 60 ms within which needs go around a stalled switch.

**Fix.** They are back, unchanged, as `test_needs_during_stalls.py`. All 35 pass, so their absence hid nothing.
