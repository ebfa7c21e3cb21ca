# Bringing notices to the replicas

This design lost acknowledged notices, and [the log](notices-in-the-log.md) has replaced its copying and catching up. Its pacing and its reading of clocks remain.

## The problem

Notices must reach every replica, at 200,000 rows a second, from schedulers whose clocks may be wrong. They arrive on the
thread that also commits retargets. A 40 MB file sent as one message would stop that thread for over 100 ms, at the 130 ns a
row that was measured afterwards.

## Who copies them

| Option | Verdict |
|---|---|
| The log | Not built. A sync for each hint, in front of the stages, and hints in every snapshot |
| The leader forwards them | Not built. It would pay five times for each row, and nothing could be sent during an election |
| The sender writes to each replica | Chosen. The leader pays once, and an election changes nothing |

The price is that a replica can miss a notice. The first guess was that this costs little, as most notices live for under a
second. But a replica that was paused for one second while `notices send` ran, and then led, lacked a job's whole plan.

| Catching up | Verdict |
|---|---|
| The sender waits longer | Not built. A command must end, and a restart loses the notices afterwards anyway |
| The sender asks the leader to relay | Not built. It does not cover a restart, and dies with that leader |
| Compare a digest of each job | Not built. A job that sends all the time never has equal digests |
| Each replica keeps the requests that still matter, in order, and others pull the ids | Chosen. Ten small questions a second, and only missing requests cross |

The awkward case is a withdrawal that is fetched after a later announcement has come directly: it sweeps that away too. So
what a fetched withdrawal removes counts as missing again, and the rest of the same list brings back what came after it.

The mirror image was found only by a recorded history: a replica that had just restarted took a withdrawal, and then fetched the job's notices from one that
had not yet. They came back for good. A fetched request now comes with the withdrawals of its job that the other replica knows, and is left out unless they include the asker's last.
Sending only the last was not enough: a restarted replica cannot tell an earlier one from a later.
Comparing times would need the clocks, and a paused replica hears of a withdrawal late. Fetching the withdrawal again could sweep away later notices.

One state machine, `NoticeSender`, serves rehearsals, replays, the command and the API. The API's other routes open
connections for each call, and keep two sets idle. With many jobs that would put a TLS handshake on the leader's loop for
most requests, so all of a replica's notice requests share one sender. That also gives one place for the pace: messages of
1,024 rows, three in flight, 500 ns a row, and jobs in turn. In virtual time, a job's call takes under 5 ms in the middle of another's million rows.

The first design waited for each message's answer before the job's next. On paper it failed for a trace, which makes a
call each millisecond: any round trip above that builds a backlog without end. Messages are now pipelined, and each
names its predecessor, so a refusal still leaves exactly the first so many rows taken.

## Clocks

Sending "starts in 40 ms" needs no clocks, but the time in a queue or in a paused replica's socket is then added to the
start. Sending Unix time trusts NTP. Instead each answer carries the replica's time, which bounds the offset from both
sides, and the estimate moves only as far as a bound forces it. Equal clocks so stay exactly equal, which keeps a
rehearsal exact, and drift is followed with no timer. A test runs a sender 30 hours ahead and 200 ms behind.

## Files that tell everything at once

A file with `notice_us` 0 on every row is the obvious way to try an oracle. Played literally, it passes the quota of a
million rows and the limit of 24 hours, and it leaves no idle time to skip. The forecaster does nothing with a notice
until four flights before its start, so the player holds each back until eight, or half a second.

## Ready

The committed wiring would say "ready" a dark time too soon. A spine's last epoch would almost never say it, as a busy spine
always has a port on the move. So each replica notes the epoch of each port's last change, and a circuit counts once its
switch has settled that epoch. A stuck port therefore delays "ready" for later circuits on its spine, which errs on the safe side.

## The credential

Set-up throws the authority's key away, so a folder from 0.3.0 can never get a new certificate. It can get a token. The
token's file is read whenever a request shows a token that is not one of the other two, so issuing and revoking need no restart.
Jobs share the token, so the rate and the requests in progress are counted for each job's name. That protects jobs from
each other's mistakes, but not from a scheduler that lies about names.

## Measured

The figures are in docs/notices.md. Requests of 1,000 rows or more gave 438,000 to 1,095,000 rows a second on an overloaded
machine, and cost the leader's loop 121 to 172 ns a row, which is about 3% of it at 200,000 a second. Requests of 200 rows
gave 120,000, which misses the target. The first guess was the one Python client, but eight processes reached only 133,000.
The server's accepting thread used 0.2 ms a request, and waited four times as long for a core: it yields to other work, and the
load average was over 70. It has not been measured on a quiet machine.

The mean cost hid a stall. A job's held notices were a heap in a vector, and near a million its regrowth took 11 to 17 ms
and its shrinking 8 ms, which is a whole dark time for every retarget behind it. In a deque the worst message takes 0.6 ms
and the mean 25 to 65 µs. Withdrawing a million at once still takes 2 ms.

Live replays of some 4,400 to 5,100 needs each on 256 ToRs, alternately without and with 250,000 rows a second over HTTP:

| | p50, ms | p99, ms |
|---|---|---|
| Without | 12.1, 12.9, 13.6 | 21.2, 30.8, 23.8 |
| With | 13.0, 13.6, 12.8 | 24.2, 26.2, 26.9 |

The ranges overlap, but on that machine a difference below a millisecond or so at p50 could not have shown.

## From many machines

A replay from 48 machines had each write to every replica once a millisecond: 51,000 packets a second at a replica, twice the budget. Players now share a fifth of the budget, which gives each of 48 a gap of 9.6 ms.
The busiest replica then took 18,000 to 20,000. Ready shares on `periodic`, from its fourth second, each on another cluster of 102 machines:

| Replicas' cores | Unpaced | Paced | All from one machine | Learned, with no notices |
|---|---|---|---|---|
| 4 | 0.66 | | | |
| 4 | | 0.57 | 0.78 | 0.87 |
| 8 | | 0.85 | 0.74 | 0.74 |
| 6 | | 0.88 | | 0.72 |

With four cores a commit took 11 to 16 ms under notices, however they came, against 4 without. With six or eight it took 5 to 7. So packets were only half of the trouble; the replicas were short of cores too.

With 865 players the gap would be 173 ms, and most notices late. Relaying them through collectors would save the packets, but not the replicas' work for each of 110,000 messages a second, and a collector
would have to check credentials. So `cluster gather --notices` plays them all from one machine, as a job scheduler would.
