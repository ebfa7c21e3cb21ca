# 265. A device whose Sets took over 10 s never got a circuit

**Found by** a model that tested the clients and connectors.

**How it showed.** With `timeout_ms = 15000`, a stock gRPC server hung up 10 s into each Set with "Too many pings".

**Cause.** The agent sent a keepalive after every 2 s of silence, whatever the timeout. The emulated device hid it, as it bore any number.

**Fix.** Keepalives are half of `timeout_ms` apart, and at least 2 s, so a call that ends in time draws at most two. The emulated device has gRPC's default limit. Stopping after two pings was rejected:
the agent would then wait twelve timeouts for a device that lost power late in a Set.

**Cost.** A connection to a device without power is given up after 1.5 timeouts, and not one timeout and 2 s: 0.5 s later by default. Traffic stops as soon as before.

**Test.** `test_a_slow_set_draws_no_more_pings_than_a_server_bears`.
