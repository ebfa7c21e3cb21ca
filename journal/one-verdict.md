# One verdict on health

## The problem

`status` and the live page each judged health from the same fields, and their rules had drifted apart. Both gave the policy of
whichever file they had read. A replica with `policy = "none"` took over and stopped all planning under "healthy, adaptive".

## Choices

The server now lists the troubles, and `healthy` means that the list is empty. The page only draws it.

| Question | Chosen | Instead of |
|---|---|---|
| A replica with other settings | Each reports its settings, and a difference is a trouble | Refusing its connections, which would make a rolling change of policy impossible |
| Committed state with no leader | Null | The best replica's figures. One that has just restarted has applied nothing, and said "epoch 0, 0 pins". Null can break a script, but one that believed the 0 was wrong already |
| Fewer voters than `consensus.replicas` | A trouble below three, and a note otherwise | Always a trouble, which would leave a cluster that was shrunk on purpose from five to three unhealthy for good |
| Paused planning | A note, and an alert after 5 minutes | A trouble. Every `schedule apply` pauses planning, and `status --check` after it would fail |
| Drops | A trouble on the page and in `/v1/live` | In `status` too, which would have to ask every ToR host twice |

The last row leaves the page stricter than `status --check`, never the reverse. The page shows grey until its second survey, as
it cannot know of drops before.
