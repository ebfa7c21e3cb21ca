# Serving HTTP beside a node's loop

## The problem

Every process must serve metrics, and every replica an API that works whether or not it leads, without delaying a loop
on which a millisecond shows in the p99.

## Choices

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| How a follower serves a change | It calls the leader as the commands do, as an operator | Redirecting to the leader | curl drops `Authorization` when redirected to another host, and "refused means no effect" is then decided in one place, `OperatorCall`. The price: controllers' machines hold `operator.pem` |
| Sockets | Boost.Beast on one thread, one request a connection, and a thread for each request that shows a token | cpp-httplib, with a thread for each connection | [Below](#anonymous-connections) |
| Retarget time on the page | A histogram in each ToR host | Polling `CircuitUp` events | At full size that is about 80,000 events a second to encode on the hosts' loops |
| Signing in | A private file that opens `/#TOKEN` | Printing that address; a cookie | Printed output gets logged, and a cookie needs a defence against other sites |

Apart from cpp-httplib, the others were rejected by reasoning, and not built.

## Anonymous connections

Up to 0.3.0 each connection had a thread, there were 64, and the oldest that had made no valid request gave way. The test
for that used silent connections, and passed. But `GET /` is valid without a token, and its thread then lingered for a second,
waiting for the client to hang up. So 64 such requests a second locked out every operator: 0 of 90 were answered. The viewer's token
could have done the same.

| Option | Verdict |
|---|---|
| Count only requests with a token as valid | Mends that case. An operator's connection is still anonymous until its headers arrive, and 64 newer ones push it out |
| cpp-httplib's own server | Debian's 0.11.4 has a timeout for each read, but no deadline for a request and no bound on headers. That is why we had called its protected `process_request`, on a stream of our own |
| The same, with its version pinned | Ties the build to one release of Debian, and still costs a thread for each stranger |
| Beast | Chosen. Deadlines, limits and reading the headers before the body are all in its public interface. We already build with Boost, and the package loses a dependency. The price is one slow file to compile, and our own 25 lines to split a query |

An anonymous connection now costs a socket and a buffer, and can displace only another such, from the address that has
most. Each token has its own 64. The rate for the page is counted by address, since one shared allowance let anybody turn
the page into a 429 for all.

Of 45 requests for status with the operator's token, beside anonymous `GET /` connections that were held for a second, on loopback:

| Anonymous connections a second | Answered by 0.3.0 | Now |
|---|---|---|
| 64 | 36 | 45 |
| 480 | 25 | 45 |

These came in one burst each second, which left 0.3.0 gaps.

## What it costs

With cpp-httplib, at 4,096 ToRs, on a 32-core machine that other work kept at a load of 40 to 80. Processor time outside the node's loop:

| Request | Time |
|---|---|
| A scrape | 1.0 ms |
| A replica's first survey for the page, which opens 85 TLS connections | 257 ms |
| Each later survey | 3.9 ms |

p99 retarget time in ms, for 12 s of `drift`. "Watched" is Prometheus scraping all 87 processes every second, which is
five times the default rate, and curl fetching `/v1/live` as the page does.

| HTTP threads | Unwatched | Watched |
|---|---|---|
| Batch policy | 24.4, 22.0, 26.0, 24.8, 23.0 | 23.2, 27.7, 26.1, 27.9, 26.5 |
| Batch policy and nice +5 | 29.9, 35.1, 25.9, 27.1 | 41.4, 25.8, 42.0, 26.3 |

The first row suggested a cost of about 2 ms. A large cluster on one machine pins each process to a core, so its HTTP
threads compete with its loop, and the first survey is long. That is the reason for nice +5. The second row is too noisy
to say whether it helped. p50 was between 15.3 and 16.8 ms in all 18 runs.

## A wrong guess

Random request ids never collide, so the controller knew a repeat by its id alone. Once people choose ids, they reuse
them: `schedule resume --request-id 7` after `schedule pause --request-id 7` printed that planning was on, and left it
paused. The id that the controller sees is now a hash of the chosen id and the request.
