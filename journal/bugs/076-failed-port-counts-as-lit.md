# 76. A circuit on a failed port counted as lit

**Found by** a model that tested the clients and connectors.

**How it showed.** A circuit was lit, and then its port failed. Pinning it again ended `done`, `notices ready` exited 0, and a schedule removed the pair's
working circuit on another spine.

**Cause.** A switch reported only the last epoch that had settled, and a later failure did not take that back. Requests read the epoch as proof of light.

**Fix.** Each status now lists the circuits that are dark, and the ports that may still have an earlier one: see
[evidence-of-circuits.md](../evidence-of-circuits.md). Requests, steps and `notices ready` ask about the circuits that they name: see
[what-done-means.md](../what-done-means.md).

**Cost.** Up to two ids in a status for each port that is moving.

**Tests.** `Evidence.*` in `tests/controller/switch_links_test.cpp`, `WithDevice.ACircuitOnAFailedPortIsListedAsDarkAndHoldsUpNoEpoch`, and
`tests/e2e/test_failed_port_requests.py`.
