# 3069. A single microbatch lost its layernorm from the pipeline

**Found by** a model that tested jobs, recordings and backups.

**How it showed.** Eight stages of `layernorm attention layernorm mlp` took 50 ms, and 64 ms under another name. The file was made up; no published one was tried.

**Cause.** The fix of bug 2604 took a `norm` or `layernorm` at either end for the iteration's work by its name alone.

**Fix.** Such a line is a layer if it computes in both passes.

**Cost.** One that computes in a single pass still goes by its name.

**Test.** `test_a_single_microbatch_keeps_the_layernorm_of_its_first_block` in `tests/e2e/test_played_jobs.py`.
