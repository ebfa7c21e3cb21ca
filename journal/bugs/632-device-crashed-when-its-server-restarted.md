# 632. The emulated device crashed if its gNMI server restarted during a Set

**Found by** a model that tested the equipment. It gave each of eight cabled devices two random habits, and locked, killed and restarted them under traffic. In 6 of 16 runs one never came back.

**Cause.** A slow device answers a Set later, from its own thread. By then the server and its completion queue had gone. The test of that fault only looked for the log's line, which came before the crash.

**Fix.** The server waits for all of its calls to go before it shuts the queue. That replaces a flag which had guarded only new calls. A restart or stop now takes as long as the Sets that are under way.

**Test.** `test_a_device_outlives_a_restart_of_its_server_during_a_slow_set`. With one restart it passed without the fix, as freed memory can still work, so it makes ten.
