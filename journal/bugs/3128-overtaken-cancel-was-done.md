# 3128. A repeated `--cancel-growth` was `done` while a later growth stood

**Found by** a model that tested the operator's tools.

**Cause.** The answer to a repeat looked only for the size that the request names.

**Fix.** A cancel is `replaced` if the log is ready for any other size. It costs nothing.

**Test.** `Growing.ARepeatedCancelIsReplacedOnceAnotherGrowthStands`, seen to fail first.
