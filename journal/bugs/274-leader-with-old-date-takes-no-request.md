# 274. A leader whose date was over a year slow kept leading, and took no request

**Found by** a model that tested the core.

**How it showed.** The leader's date went back 400 days. Its connections lived on, so it kept leading. Every command was refused with "no controller replica answers".

**Cause.** Certificates are valid from a year before they were made, and each process checked that by its own date. So the leader turned away every new client. A date 20 years ahead did the same.

**Fix.** Processes and commands check the authority's signature and the keyring, and no longer when a certificate begins. So does the check of a signed revocation, which a wrong date would have made a process ignore.

The first fix ignored the end date too. That gave up the promise that certificates last 20 years, and was undone. A machine whose date is 20 years ahead cannot tell that from real expiry, so it still refuses new connections.

Handing over would leave the machine unable to join again, and would not help if one time server misled them all. Wider dates would not help the clusters that exist.

**Cost.** None. HTTPS clients still check dates, and a device's certificates are checked as before.

**Test.** `test_replicas_serve_though_their_date_is_far_off` and `test_an_expired_certificate_is_refused` in `tests/e2e/test_set_date.py`.
