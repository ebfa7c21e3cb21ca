# 131. `POST /v1/fabric` took a growth that the command refuses

**Found by** a model that tested the clients and connectors.

**How it showed.** A cluster with gNMI devices was grown over HTTP. After the printed steps no spine served, and the old file no longer started.

**Cause.** The check was in the command alone.

**Fix.** Both build the request with one function, which has the check. Every machine's share has the two files that it looks for. It also refuses a cluster that emulates no traffic.

**Cost.** None.

**Test.** `test_a_cluster_with_devices_does_not_grow_over_http_either` in `tests/e2e/test_fabric_apply.py`.
