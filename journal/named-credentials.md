# Named credentials, and who asked

## The problem

Every operator showed the same `operator.pem` or `operator.token`, so nothing could say who had paused planning. A leak meant a new cluster
folder on every machine. The authority's key is thrown away when a folder is made, so no existing cluster can sign another certificate.

## What a credential is

| Option | Verdict |
|---|---|
| Keep the authority's key, and add a revocation list | No use to existing folders, and that key could mint a replica |
| A token inside each request, over the viewer's connection | The transport could no longer refuse a message before a role sees it, and would not know whom to hang up on |
| A self-signed certificate for commands, and a token for HTTP | Two secrets to hand out and rotate |
| One token, whose SHA-256 seeds an Ed25519 key; the log holds the public half | Taken. Commands prove the key in the TLS handshake, and HTTP derives it from the bearer token. Neither the log nor a backup holds a secret |

Only the last was built. Such a certificate's name is never read, since its holder wrote it.

The HTTP API used to call the leader with `operator.pem`, so revoking that would have ended the API. A replica now dials with its own key, and says by the
server name that it does so as a client. Only such a client may name someone else in a request. For any other, the transport writes the name.

## Revoking

Three places check: the handshake, the HTTP router, and the leader as it takes the request up. The last covers a follower that has not heard yet, and a request
that waited in a queue. Connections are closed after the turn's answers are written, or operators who rotate their own tokens would never hear the outcome.

The first plan was to take the keyring from the committed state alone. But a restarted replica applies nothing until there is a leader. It would have accepted
a revoked `operator.pem` for `force-resume`, and refused the named operator who was needed to get a leader at all. So each replica keeps its last keyring in a file,
which a thread of its own writes.

The second plan replaced that file once the replica had applied an entry of the present term. A follower that replays a long term passes that point early, and would
have brought revoked keys back for a moment. A keyring now carries the term and the count of its last change, and only a later one replaces it.

## The history

| Option | Verdict |
|---|---|
| A name in every kind of entry | Changes the stored form of each, and every new request must remember to |
| An entry after the request's own | A change of leader between the two leaves a change that nobody made |
| An entry before it, which counts once the request's id is remembered | Taken. A new kind of request needs only its line of text |

Refusals are logged and not kept, so that a script in a loop of errors cannot push the changes out. Stages and reports pass through none of this.

## What remains

- Switches, collectors and hosts do not hear of revocations. They have no disks, so they would forget at each restart.
- A replica whose disk is emptied accepts the folder's files until it has caught up. The leader still refuses their requests.
- A replica that was forced out, and comes back with its old data folder, keeps its own keyring until the next change.
