# 43. A fabric body had no limit of 16 MiB

**Found by** a model that tested access and files.

**How it showed.** A 17 MiB file was refused by the commands and applied over HTTP. 32 kB of gzip took 1.2 GB.

**Cause.** The size was checked while reading a file, and not before parsing.

**Fix.** The one function that parses TOML checks it. A replica also parses one body at a time, as a valid one can take 40 times its size. The same gzip now
raises the peak from 74 to 138 MiB.

**Cost.** None.

**Tests.** `TomlLimits.ATextIsHeldToTheSizeOfAFile`, and the test of fabric bodies in `tests/e2e/test_fair_shares.py`.
