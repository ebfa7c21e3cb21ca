# 232. The live page sent its token unchecked at sign-in, and without `viewer.token`

**Found by** a model that tested the clients and connectors.

**How it showed.** Another program took a replica's port. It got the token if `viewer.token` had been deleted, or if the user signed in again. A first
sign-in, on a page that had been loaded before the replica left, went the same way.

**Cause.** The key of bug 41 followed from `viewer.token`, and came only with the first answer to a request that had the token. With no key, the page trusted anyone.

**Fix.** A page has its keys from the moment it is served: a random nonce, and for each replica the HMAC of that nonce under the replica's identity file. The page is public, but
each copy has another nonce, so a stranger who fetches one learns nothing of the user's. With no key, the check fails. Signing in makes the check before it even stores the token.

One key for all pages was tried on paper: it cannot be put in a public page, so the first sign-in stays open. A share lacks the other replicas' identities, so for those
the key follows from `viewer.token`, and a replica answers under both.

**Cost.** `/v1/live` no longer has `proof`, and `/v1/proof` takes a nonce. After a cluster is made anew on the same ports, an open page must be loaded again.

**Tests.** `test_it_needs_no_viewers_token_to_tell_a_replica_from_a_stranger` and `test_signing_in_gives_the_token_to_no_other_program`.
