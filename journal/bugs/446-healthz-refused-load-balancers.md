# 446. `/healthz` refused TLS 1.2 and OPTIONS

**Found by** a model that tested what users of similar tools report.

**Cause.** The HTTP server took only TLS 1.3, as the cluster's own connections do. Many load balancers' checks stop at 1.2, and HAProxy's default method is OPTIONS.

**Fix.** HTTPS takes TLS 1.2, with only ECDHE and AEAD ciphers and no renegotiation. The version is settled before the path is known, so that holds for the whole API. `OPTIONS /healthz` gives the same verdict as `GET`,
and not a bare 200, which would call every replica healthy. Connections between processes still take only 1.3.

**Test.** `test_listening_beyond_loopback_means_https` in `tests/e2e/test_http_api.py`.
