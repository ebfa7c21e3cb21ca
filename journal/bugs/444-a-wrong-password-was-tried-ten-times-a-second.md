# 444. A wrong password was tried ten times a second

**Found by** a model that read what login servers do, which is to lock an account after 3 to 10 failures.

**Cause.** A refused login was one more failed attempt at contact. PERMISSION_DENIED was always put down to election ids, and the device's message was shown whole.

**Fix.** `DeviceLogin` stands between the driver and every connection, since each call is a login. After a refusal it holds calls back for 2 s, doubling to 5 minutes: 5 tries in the first minute,
where there were 600. A changed password file is tried at once, without a new connection, so lit circuits outlast a rotation. The pause is kept for each kind of call. With one for all, a server that answers
Capabilities without a login would reset it each second. The message of an UNAUTHENTICATED is never shown, and the password is blanked in any other.

**What the first fix missed.** With calls held back, the connection was idle, so gRPC pinged it, and the server hung up at the third ping. Lit circuits outlasted a stale password by seconds, which was all that the test
waited. Fewer pings would have hidden a device that then lost power. The agent now calls gRPC's health service every 2 s meanwhile, with no credentials, and any answer will do.

**Tests.** `tests/drivers/device_login_test.cpp`; the last test of `tests/e2e/test_gnmi_servers.py`.
