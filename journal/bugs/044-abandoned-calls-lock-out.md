# 44. Calls whose clients had left locked out every operator

**Found by** a model that tested the clients and connectors.

**How it showed.** A client posted a schedule for an hour later, timed out, and repeated it 64 times. The leader then refused everything, even the cancel.

**Cause.** The HTTP server never looked at a socket while it waited for the answer. The leader had 64 places for everybody, and gave each repeat its own.

**Fix.** The server looks at its connections every 100 ms, and ends a call a second after its client has closed. Not at once, since a client may close its end
and still read. The leader counts places by credential and by request id. Requests that have committed do not count against a read, a cancel or a change of
credentials.

**Cost.** A client that closes its end and waits longer than that gets `unknown`.

**Tests.** Two in `tests/e2e/test_fair_shares.py`, and `Access.WaitingRequestsKeepOutNeitherOthersNorACancel`.
