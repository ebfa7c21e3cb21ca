# 4501. A supervisor with a ready port dies in an upgrade

**Found by** adding `--ready-port` to the test of rolling upgrades. No release had it.

**How it showed.** The first machine whose supervisor changed release logged "cannot listen", and all its processes ended. `cluster restart` stopped there, and the other machines served on.

**Cause.** We assumed that every descriptor closes on exec. Asio's sockets do not, so the old listener kept the port from the new program.

**Fix.** Before the exec, every descriptor is marked to close, but for the lock and the reserved ports.

**Test.** Three tests of `test_rolling_upgrade.py` failed without it.
