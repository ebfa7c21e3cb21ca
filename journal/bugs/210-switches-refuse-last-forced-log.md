# 210. Switches refused the log that was forced last

**Found by** a model that tested the core.

**How it showed.** A cluster that had been forced before lost every replica's disk, and was forced while its switches were off. They then all
refused the new log, and `status` advised stopping its replicas.

**Cause.** Nothing that answered the command knew the switches' generation, so the new one was lower. A date could rule a leader out, but never let one in.

**Fix.** A leader that cannot serve, and is refused only for other logs that were forced before its own, repeats the resume above the switches'
token (`ResumeFinisher`). It keeps the operator's date. To `spec/forced.pml` that is one more forced resume.

**What was rejected.** A switch could take the lower token, but its device would deny the lower election id.

**Cost.** One more election, which waits until every voter answers. A process does it once for each log, so that a faulty switch cannot use up the generations.

**Tests.** `SoDoesOneThatWasForcedWhileTheyWereOff` in `tests/sim/founding_test.cpp`.
