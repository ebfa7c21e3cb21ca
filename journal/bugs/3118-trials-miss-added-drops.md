# 3118. Where traffic drops already, a trial can pass a removal that adds to it (open)

**Found by** the model that mended dry runs, in `RandomDryRuns`.

**How it showed.** By the link model, drops rose from 11.1 to 13.4 Gb/s in seed 3, and from 7.4 to 13.4 in seed 107, after trials that passed.

**Cause.** A trial takes a rise of under an eighth for noise. These rises are larger, and were not traced. There is no test yet.
