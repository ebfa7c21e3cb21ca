# Refusing within a second

## The problem

Without a majority, a refusal took 0.76 s on quiet machines and up to 1.13 s on a starved one. To reproduce that, the
history harness ran `majority`, `restart_all_replicas` and `freezes` for 180 s, with the whole cluster, its clients and
12 busy loops confined to 2 cores.

Two things took the time.

- The client waited 700 ms for a leader, whatever the replicas told it. That left 300 ms for all else.
- A command costs about 21 ms of processor, 7 to start and most of the rest for TLS. A replica's API paid the TLS for
  every call too, on a thread that yields to the others. Starved, it often heard from nobody in 700 ms, and so refused
  requests while there was a leader.

## Options

| Option | Why it was or was not taken |
|---|---|
| A shorter wait for everyone | Not tried. On a starved machine or a slow network, 700 ms was already too short to connect in |
| Count the wait from the start of the process | Not tried. Reading a large schedule could use it all up |
| Refuse after 250 ms if no voter that answers could win an election | Taken. In an ordinary election some candidate hears a majority within a round trip, and that starts the 250 ms again |
| One connection to each replica, shared by all API calls | Not tried. "Refused means no effect" rests on counting one call's answers |
| Keep up to two idle sets of connections, each lent to one call at a time | Taken. A set is closed if its call ended in doubt, and a call believes only the statuses that it asked for |

## Results

| Starved | Before, two runs | Early refusal | And kept connections |
|---|---|---|---|
| Refusals timed | 32; 24 | 37 | 59 |
| Median | 0.86; 0.89 s | 0.61 s | 0.54 s |
| Slowest by command | 0.95; 1.12 s | 0.87 s | 0.68 s |
| Slowest by API | 0.91; 1.09 s | 0.98 s | 0.86 s |
| Requests refused with a majority of voters up | 31 of 493; 58 of 480 | 45 of 489 | 6 of 684 |

The wrong guess was that the wait was the whole problem. Cutting it left the API no faster at its worst.

What remains is an API call that has to open its connections while starved. If every replica is silent rather than down,
the refusal still takes 700 ms.
