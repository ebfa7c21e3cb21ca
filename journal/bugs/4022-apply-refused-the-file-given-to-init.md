# 4022. `fabric apply` refused the file that `cluster init` was given

**Found by** a model that ran the product as an operator would.

**Cause.** `init` raises four timings unless the file sets them. `apply` read their absence as the defaults, and so as a change that needs a restart.

**Fix.** A file that leaves one of them out keeps the cluster's value, if that is the higher. The command and the HTTP API share that reader. A file that sets another value is still refused.

**Not chosen.** Keeping every setting that a file leaves out. Deleting a line would then be reported as done, and change nothing.

**Test.** `test_the_file_that_init_was_given_can_be_applied`, which fails without the fix.
