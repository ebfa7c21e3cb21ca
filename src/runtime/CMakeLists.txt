find_package(OpenSSL 3 REQUIRED GLOBAL)
find_package(Threads REQUIRED GLOBAL)
heliostat_library(runtime heliostat_consensus heliostat_forecast heliostat_formats heliostat_operator OpenSSL::SSL
                  Threads::Threads xxhash)

# The thread sanitizer cannot follow Asio's fences. Without them it sees the mutex that also orders handlers.
if(HELIOSTAT_SANITIZE STREQUAL thread)
  target_compile_definitions(heliostat_runtime PUBLIC BOOST_ASIO_DISABLE_FENCED_BLOCK)
endif()

# Asio brings in the C library's TCP header, which clashes with the kernel's.
set_source_files_properties(system/sockets.cpp system/worker.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
