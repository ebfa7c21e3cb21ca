# 3209. An option that summed exporters missed those that share an address

**Found by** a model that tested the fixes of imports.

**How it showed.** Two engines of one address each reported 1 GB of a connection. With `--sum-exporters`, the import kept 1 GB and gave no warning.

**Cause.** The option told exporters apart by address alone, and the rest of the importer by address and domain.

**Fix.** The option is gone, and was never released. It had been added for [2813](2813-imports-miscounted-silently.md), but mended nothing for those who did not give it.

**Cost.** None against 0.7.0. Even parts are still counted once, which is 2813.

**Test.** The expected failure of 2813, in `tests/e2e/test_doubtful_records.py`.
