# 274. A leader whose date was over a year slow kept leading, and took no request

**Found by** a model that tested the core.

**How it showed.** The leader's date went back 400 days. Its connections lived on, so it kept leading. Every command was refused with "no controller replica answers".

**Cause.** Certificates are valid from a year before they were made, and each process checked that by its own date. So the leader turned away every new client. A date 20 years ahead did the same.

**Fix.** Processes and commands check the authority's signature and the keyring, and no dates. So does the check of a signed revocation, which a wrong date would have made a process ignore.

Handing over would leave the machine unable to join again, and would not help if one time server misled them all. Wider dates would not help the clusters that exist.

**Cost.** Within the cluster a certificate no longer ends after 20 years; only a revocation ends it. HTTPS clients still check dates, and a device's certificates are checked as before.

**Test.** `test_replicas_serve_whatever_their_date` in `tests/e2e/test_set_date.py`.
