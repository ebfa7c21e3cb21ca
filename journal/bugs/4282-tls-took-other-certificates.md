# 4282. TLS took other certificates than the gRPC library had

**Found by** a model that showed 15 certificates to the agent, before and after it began to speak gRPC itself. The bug was never released.

**Cause.** The new layer left everything to OpenSSL's defaults, which are not gRPC's.

| Case | gRPC library, and now | OpenSSL's defaults |
|---|---|---|
| `ca` is the intermediate that signed the certificate | Accepted | Refused |
| A final dot in either name, or a port in `server_name` | Accepted | Refused |
| 127.0.0.1 as a DNS entry | Accepted | Refused |
| `*.example.net` for `ocs_1.example.net` | Accepted | Refused |
| `server_name = ".example.net"` for any host of the domain | Refused | Accepted |
| `o*.example.net` | Refused | Accepted |
| A common name beside IP or URI entries, or a second common name | Refused | Accepted |
| No agreement on HTTP/2 by ALPN | Refused | Accepted |
| TLS 1.2 with a CBC cipher | Refused | Accepted |
| No key exchange on P-256, or a P-384 certificate in TLS 1.2 | Refused | Accepted |

**Options.** OpenSSL's flags mend the intermediate and the partial wildcard. The address as a DNS entry, the underscore, the certificate's final dot and the common names would each need code beside OpenSSL's check, or cost a device at the upgrade.
One matcher of names is shorter than those exceptions, and can list the certificate's names in its error.

**Fix.** OpenSSL checks the chain, which may end at any certificate in `ca`. `ServerName` checks the name after the handshake, and nothing is read or sent until it has passed. Both ends require ALPN, P-256 and, in TLS 1.2, ECDHE with AES-GCM.

**Left different on purpose.** An email or URI entry no longer counts as a host's name, and NPN no longer stands in for ALPN. Each gets an error that says what is missing.

**Test.** `tests/e2e/test_gnmi_tls.py`. But for the wording of errors, it also passes with the program that used the gRPC library.
