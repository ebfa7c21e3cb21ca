# 3111. Two sampling exporters on one path passed for a sprayed connection

**Found by** a model that tested the fix of bug 2813, which caused it.

**How it showed.** nfdump's records of 45 GB, from two exporters that sampled 1 in 1,000, were refused. `--repeats keep` kept 76 GB.

**Cause.** Samples were excused by their `sampling_rate`, which nfdump does not print.

**Fix.** The greatest common divisor of all of an exporter's counts bounds its rate, up to 65,535. Views are parts only if they differ by over four standard deviations of full packets sampled at that rate. A divisor shows no sampling if all counts are equal, if it is more than any sample, or if it is plainly one packet's size.

**Not chosen.** One connection's counts often have a divisor by chance, and exporters with different rates have none in common.

**Cost.** Unsampled counts that are all multiples of one size other than 1,500 look sampled. Small parts of those pass for copies, as in 0.7.0. That is open under bug 2813, with an expected failure. The records' packet counts, which are not read, could tell.

**Test.** `test_exporters_that_sample_one_path_count_once`, seen to fail first, and `test_samples_that_differ_by_more_than_chance_are_parts`.
