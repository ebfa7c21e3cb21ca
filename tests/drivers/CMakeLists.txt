heliostat_test(drivers heliostat_device ZLIB::ZLIB)
