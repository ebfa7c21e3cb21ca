# One core for the leader, dry runs and the fast engine

## The problem

Three places put `Rollout`, `DrainWatch`, `ReservationKeeper` and `RequestWatch` together by hand, and each had its own loop for requests. Bug 3271 showed what that costs: the fast engine never passed `force` on, and reported 37 GB dropped where the full engine had 486.
Its fix copied four more calls. Reading the three loops side by side after that fix still gave these differences:

| Rule | Replica | Fast engine | Dry run |
|---|---|---|---|
| A request that waits for a search or a swap | Lets later ones pass | Held up all later ones | Did not wait |
| A drain is undone, and then asked for again | The first is `replaced`, and forces nothing | It had no history, so the first went on waiting, and forcing | |
| Jobs are looked after | Before the requests | Between answering and beginning them, and only if any stood | Only after the request had committed; never told of steps in flight |
| Paths are counted | In slices of 1 ms | At once | At once |
| A new leader | Drops misfits, drains absent ToRs, follows the cabling | Only drained absent ToRs | |

## Options

| Option | Verdict |
|---|---|
| Run the whole `Controller` in the stand-ins, over a Raft of one | Not built. The fast engine charges for each message of the log, and a dry run starts from an outline of the state, so both need their own log |
| A class that only owns the four parts | Not built. It saves three constructors, and leaves every row above |
| The loop moves too, and a front has what differs | Chosen |

`RequestQueue` is the replica's old loop, less Raft. `RequestFront` has two calls that each user must write, for a request's turn and for its answer, and four with defaults. A replica's front confirms the leader, answers reads, and makes the entries that concern members, credentials and restores.
The fast engine's front is a list of times. `LeaderCore` owns the queue and the four parts, and gives the hosts their orders.

A turn is three calls, not one. A replica flushes its appends between planning and the rest, and that flush is on the path of every retarget.

## What it gained

The code is no shorter: what the stand-ins lost, the two new headers took. The gain is that each row above has one home.

`tests/sim/one_outcome_test.cpp` asks for 96 seeded drains of spines, ports and ToRs, forced or not, beside a job or not, on plain, duplex and cabled fabrics. A whole cluster, its dry run and the fast engine must give one outcome. It takes about 15 processor seconds.
A faults file cannot force a schedule or pin a circuit, so the property has only drains. `RandomDryRuns` and `tests/e2e/test_fast_requests.py` compare schedules two at a time.

## A wrong guess

The first form of the property let each engine plan from a dark fabric, and 3 of 96 cases differed: the cluster finished a port's drain, and the fast engine waited. It looked like more drift. But the two engines' rehearsals agreed on all 27 mixes of those rates,
and the cases agreed too once the fast engine started from the cluster's circuits. An outcome depends on which spine a pair happened to get.

## What it did not mend

Bug 3280 stands. It is in the fast engine's model of the hosts, which has no frames to show when a part was last used, and not in the leader.

## Every kind of request

The property has since been given schedules, pins, rollbacks, reservations, pauses, undrains, unpins and releases, in 336 cases. The fast engine takes such requests from the test, as no file can name them all.
Pins gained a dry run for it, which operators can use too. The other six kinds have none, so there only the engines are compared.

It found no difference. Schedules, pins, rollbacks and reservations were also run once on 48 seeds in place of 8, which is 1,152 cases. Of those, 93 stayed blocked without force, 108 were invalid and 102 refused.
No rollback was ever blocked, so the property says nothing of forcing one.
