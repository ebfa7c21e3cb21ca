# Who holds which key

## The problem

In 0.3.0 the manual had the whole folder copied to every machine. Any one of a thousand ToR hosts' machines then held
every replica's key and the operator's. Sorting the files by hand did not help much: `replay` ran on those machines, and
the only certificate that a client could show was the operator's.

## Choices

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| How rights are expressed | A table of kinds and permissions, in `src/live/cluster/access.h`, for connections and HTTP alike | The ladder of anyone, viewer and operator that HTTP had | A feeder may not read and a viewer may not feed, so there is no order. Another kind is one more row |
| Where they are checked | In the transport, before a message reaches a role | A role for each kind of client | The state machines and the simulator know only `Role::kClient`, and stay as they are |
| A request that nobody has classified | Needs the operator | Any client may send it | Forgetting then shows as a refusal |
| Which key a command shows | The weakest in its folder that is enough | A flag; the strongest | Every `run` feeds with the feeder's key, so the weak keys are always under test. A folder from 0.3.0 falls back to the operator's with no special case |
| What `cluster init` writes | The whole folder as before, and `machines/NAME` inside it | Only the shares | Scripts that copy the whole folder keep working, and the operator needs one anyway |
| Keeping shares current | Copies, and `cluster split` | Links to the two `.toml` files | `cp -r`, `tar` and `rsync -a` copy a symbolic link, which then dangles. An editor that replaces a file breaks a hard link unseen |

Only the chosen designs were built.

The first plan had no viewer's certificate. But `cluster wait` and `cluster gather` are run on any machine, and would have
needed the operator's key there. Every machine already has the viewer's token, to check it for `/metrics`.

A node skips a forbidden message without an answer, so a command with the wrong key would only time out. The command
therefore reads its own certificate first. That check is a courtesy; `CredentialTest` sends raw frames past it.

One wrong guess: that every survey only reads. `replica force-resume` is a survey too, and with the viewer's key it said that no
replica answered. The key now follows from the questions, by the function that the receiver uses.

Each share repeats `cluster.toml`, so for 1,000 machines the folder grew from 4 MB to 114 MB, and `cluster init` from 3.7 to 5.4 s.

## What remains

- Controllers' machines hold the operator's key, which the [HTTP API](http.md) used until [it could be revoked](named-credentials.md). A replica's own key already commands every switch.
- One feeder's key serves all ToR hosts, so a machine can offer traffic as another's racks.
- The authority's key is not kept, so a folder from 0.3.0 cannot be given the two new certificates.

## How long a key is used

OpenSSL never updates a TLS key by itself. AES-GCM is good for about 2^24 full records under one key, and a
connection that writes 1,000 times a second sends that many records in under 5 hours. Ours are mostly small, so it was
far from the bound in bytes, but nothing held it there. Each side now sends a KeyUpdate after 2^16 records. That is low enough
for a test to pass it twice with the real limit, so there is no setting.

Datagrams were left alone. They use ChaCha20-Poly1305, whose limit lies beyond the 64-bit counter in the nonce, and a new
key would come from the same exporter secret, which a KeyUpdate does not change. It would have protected nothing.
