# One verdict on health

## The problem

`status`, the live page and the alerts each judged health by their own rules.

At first the page and `status` judged the same fields, and had drifted apart: a replica with `policy = "none"` took over and stopped
all planning under "healthy, adaptive". 0.4.0 had the server list the troubles. But it left `status` blind to what only ToR hosts
know, to spare it asking them, and the alerts had their own rules. So:

| Broken | Said to be well by |
|---|---|
| Most static spines and rotors cut off from the ToRs | All three. The switches answered the client, and nobody asked the hosts |
| Every demand-aware switch, or a replica, cut off | The alerts |
| 75% of the traffic dropped | `status`, and `/v1/live` when polled every 15 s: it needed two surveys within 10 s |

The page also said "100% dropped" after a run that dropped 35%. It divided the drops of a window by the bytes *accepted* in it, and
at the end of a run those go to zero first.

## Choices

One survey asks every process one question, and one function judges the answers. Everything else shows its result.

| Question | Chosen | Instead of |
|---|---|---|
| Who knows recent drops | Each node keeps 11 copies of its ledger, a second apart | The observer remembering, which made the verdict depend on who had asked and when. Or two surveys in a row, which miss a burst between polls |
| How hosts' troubles arrive | The client asks them, and waits 5 ms longer for each handshake (77 took 0.4 s of its time on a loaded machine) | Through the leader, with the demand. That adds to its hottest path, and says nothing while there is no leader |
| The share dropped | Of bytes delivered or dropped | Of bytes accepted |
| Whose fault a broken link is | The host's if it reaches no spine while another does; else the spine's | Naming each link: one cut-off host is 64 of them |
| The alert | Each replica surveys when scraped, and exports the verdict | The same rules again in PromQL, which is how they drifted |
| A scrape while a node is silent | After 300 ms, healthy if the verdict does not need that node; else the last verdict if that was bad; else it waits | Always waiting, which fails a scrape with a timeout of 1 s. Or always the last verdict, which gives old good news |
| `/healthz` | The cluster's verdict as a status code | The process's own liveness, which `up` in Prometheus already gives |
| A replica with other settings | A trouble | Refusing its connections, which would forbid a rolling change of policy |
| Committed state with no leader | Null | The best replica's figures: one that had just restarted said "epoch 0, 0 pins" |
| Fewer voters than wanted | A trouble below three, else a note | Always a trouble, which leaves a cluster shrunk on purpose unhealthy for good |
| Paused planning | A note, and an alert after 5 minutes | A trouble. Every `schedule apply` pauses planning |

A scraped replica now holds a connection to every process. At one keepalive probe a second, that would be 1,000 packets a second at the
leader's machine in the largest cluster, so clients' connections are probed every 30 s. This is computed, not measured.

## Other versions

TLS refuses an unknown application protocol without saying what it would take, and old releases cannot be changed. So on a
refusal the client offers one such peer each wire version in turn. With 17 processes the whole command takes about 0.1 s, where it failed after 60.

The first attempt named 0.4.0 but not 0.3.0, which only a run against the real program showed. On one machine a dialler first sent one byte,
`?`, and 0.3.0 waited for the other four of a TLS header. The query is now five bytes, and a dialler that is hung up on tries again without it.

`cluster restart` could have restarted the old processes itself, as the frame that asks for it has not changed. It does not: the
command promises no outage, and the old supervisors would have stayed.

## What a need is

The meter timed every circuit of a pair that wanted any, from the pair's last rise. A circuit lit on a guess, beyond those due, was
thus booked as a retarget as old as the phase. Rehearsing `training` (32 ToRs, 10 s, seed 3) gave 1,881 timed circuits for 1,218 needs, and
96 ms at p99 for `report_and_plan`, beside 12 for the score. The meter now uses the score's rule (`fabric/need.h`): the k-th circuit is due
at k - 1/2 links, and only the first to make k counts. It cannot share the score's rule that a need must last 50 ms, which it cannot know in time.
