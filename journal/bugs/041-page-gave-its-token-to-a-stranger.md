# 41. The live page gave its token to any program on a replica's port

**Found by** a model that tried the pages in a browser.

## How it showed

With the page open, run `down` and serve anything on a replica's port. The page moved there with its token in the address.

## Cause

It took any answer for a replica's. The launcher `live.html` did the same, and the page went on sending its token to its own port, whoever had that.

## Fix

Before it sends a token over plain HTTP, the page sends a random challenge. A replica answers with an HMAC of that and its own name, under a key that follows from the viewers' token. The page has the key from
its last answer, and the launcher has it in the file. Over HTTPS the browser's check of the certificate is enough.

| Option | Outcome |
|---|---|
| Move with no token, and ask for it again | The user would paste it into the stranger's page |
| A fixed secret that replicas show | A stranger can read it beforehand |
| A challenge, with no name in the answer | A stranger passes it on to a replica that still runs |
| A signature by the replica's own key | The page would have to check certificates itself |

The page's own port is checked before every poll, as a stranger can take it between two. If that check fails and no other replica passes, the page forgets its token, since a reload would run the stranger's page beside it.

## Cost

One more request a second for each open page. Bug 232 replaced the key, which was missing at sign-in and without `viewer.token`.

## Test

`test_its_token_goes_to_no_other_program_on_a_replicas_port` and `test_a_stranger_cannot_pass_on_another_replicas_proof`, in a browser.
