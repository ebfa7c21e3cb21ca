# 3058. A drain during a sender's short outage took its needed circuits

**Found by** a model that tested the fixes of planning.

**How it showed.** A host was away for 1.5 s when a drain or disconnect was asked for. 8% of its traffic then dropped for good. 0.7.0 waits, so the fix of 2302 caused this.

**Cause.** A ToR that had fallen silent before the request lost its peaks after one lease, though its circuits count as dead only after the time that a restart takes.

**Fix.** Both use that longer time.

**Cost.** A change beside a host that has just died can wait two seconds more.

**Tests.** The two named `..._outlasts_a_short_outage_of_the_sender` in `tests/e2e/test_drain_peaks.py`.
