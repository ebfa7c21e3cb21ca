# 4601. A request for a missing port had the reason `other`

**Found by** a model that tested classes of racks.

**How it showed.** A pin, schedule or drain that named a port which its class leaves out was `invalid` with the reason `other`. The manual says `no_port`, which a reservation gave.

**Cause.** The check is in `fabric`, below the layer that knows reasons, and its two callers passed its error on as it was.

**Fix.** Both give it the reason.

**Test.** `test_requests_keep_to_the_ports_that_exist` in `tests/e2e/test_classes.py`.
