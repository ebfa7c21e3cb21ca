# 2603. A reserved rate of `1.200` was taken for 1.2

**Found by** a model that tested imports.

**Cause.** Only whole numbers were checked for a point that groups thousands.

**Fix.** Reserved rates and `--weights` are checked too, and the error gives both spellings. `0.125` is not ambiguous, and is taken. The other readers of decimals are for
what nfdump, htsim and the coflow benchmark write, where a point is always decimal.

**Cost.** A program that writes rates with exactly three decimals must write another number of them.

**Test.** `AReservedRateThatMayGroupThousandsIsRefused` in `tests/trace/trace_test.cpp`.
