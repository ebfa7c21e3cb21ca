# 2128. A late switch or a second restore revoked the only operator

**Found by** a model that tested the core.

**How it showed.** It took over 1,024 rotations in a lost log, and over 512 requests since the new log had issued the token.

**Cause.** Tokens were dated by the bounded history. One without a date may be among the forgotten revocations, and so was ended.

**Fix.** `LastingFacts` keeps the record that made each listed token.

**Cost.** Up to 256 records in a snapshot. A token whose record had left the history before the upgrade has none until it is rotated.

**Tests.** `ALaterOneEndsTokensWhoseRevocationsItHasForgotten` in `tests/controller/backup_test.cpp`, and `tests/controller/lasting_facts_test.cpp`.
