# Reservations

## The problem

Production fabrics mostly wire circuits for a job before it starts. A scheduler could do that only with pins: one call for each circuit, with an operator's token, with spines of its own choosing, and for good.
A job that got half of its pins was stuck with them.

## The design

A reservation is a named set of circuits in the log. The planner, the checks and the executor see one list of *locked* circuits, pinned or reserved, so none of them has a case for it.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where are spines chosen? | In the leader's check, from its rows and switches, before the entry is proposed | In the planner, as demand with a high price. All or none needs an answer before anything moves, and the planner's draft runs ahead of the log on another thread. A new leader could also have failed to find what the old one had promised |
| How? | Cheapest free spine, and else a random walk that displaces the job's own circuits and avoids going back | Alternating paths alone. They are exact on ideal one-way switches, where the walk is the same thing, but stop at an odd cycle or a full bundle |
| Are other jobs rearranged to make room? | No | That darkens a running job for a new one's sake. The price is a refusal where ports are free, but on different spines |
| What if other traffic has no other way? | It is forced off after a second | Staying blocked, as a pin does. The job would then have some of its circuits |
| Whose clock ends it? | One in the log, which each leader runs on and logs every second | The date. Replicas' dates may be an hour apart, and ending early takes circuits from a running job |
| A drain over it | New spines are chosen in an entry just ahead of the drain's. At first that also gave up the old ones, which [was wrong](moving-reservations.md) | Choosing them afterwards. The drain could then not be refused |
| Its token | A new kind, `reserver`, which must be issued | `scheduler`. Training jobs hold that for hints, and would have gained the power to take circuits |
| Renewals in the history | Left out | A hundred jobs that renew each minute would empty its 512 records in five minutes |

None of the rivals was built.

## Tests

The reference model decides by itself whether a one-pair job fits, and then checks the controller's choice of spines. It does so only after the faults, as a fault rightly changes both.
Under faults, a trial of its own checks counts, ports, priorities, that no stage takes a granted circuit, and that every reservation ends.
