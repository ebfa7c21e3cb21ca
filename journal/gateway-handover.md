# A gateway for each switch, and changing it without loss

## Which gateway

| Option | Why or why not |
|---|---|
| One gateway a host: the one that hears the most switches | Two gateways that each lack another switch still cost every host a spine |
| Go to the switch directly | 1,000 hosts at once would pass its packet budget, which is why there are gateways |
| **One choice for each switch** | The old choice, 64 times over, fed by one heartbeat. In a healthy cluster all agree, and there is one connection as before |

No gateway hears a dead switch, and every host would search for ever, at a handshake each half second. So a trial lasts twice as long after each gateway that answers without the switch, up to 32 s.
The one on trial stays connected, and is taken the moment it has the switch.

## Going home

| Option | Why or why not |
|---|---|
| Never | After a rolling restart the last gateway is empty and others have twice their share |
| Just switch over | A frame on the new way can overtake one on the old. A gap closes the session, and its circuits go |
| Pause the sender until the old way is empty | Needs a second queue in front of every send |
| **Mark the end of the old way, and let the receiver hold back early frames** | Nothing waits unless it would have overtaken |

The switch must know of the move before frames come by the new way, or it would take them for a failover. Hence three frames: announce, last down, last up. If one is lost with the old gateway,
both ends move after four heartbeats, and the sessions above deal with the gap as they do at any failure.
