# 411. `HeliostatDeviceLost` fired for a switch that only lacked a leader

**Found by** a model that read the alert rules.

**How it showed.** A switch agent that restarts while there is no leader has `switch_device_reachable` at 0, though its device works. The alert then sends the operator to the device.

**Cause.** An agent claims its device with the authority of its first command, so it makes no contact before that.

**Fix.** The rule leaves out a switch whose epoch is 0, which is so exactly until that command. `HeliostatUnhealthy` still fires. The metric keeps its meaning.

**Cost.** A device that is lost as well is named only once there is a leader.

**Tests.** The last case of `tests/e2e/alerts_test.yml`. The last test of `tests/e2e/test_gnmi.py` holds a real agent to the figures that it assumes.
