heliostat_test(fast heliostat_fast)
