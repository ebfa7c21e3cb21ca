heliostat_test(fault_checks heliostat_sim)
target_sources(fault_checks_test PRIVATE ../faults/checks/history.cpp ../faults/checks/log_check.cpp
                                         ../faults/checks/reservation_check.cpp)
