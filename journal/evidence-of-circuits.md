# What a switch says of each circuit

## The problem

A switch reported one number: the last epoch whose ports had all settled. Requests read it as "my circuit is lit" and "my circuit is gone", and it meant neither.
A port that failed later left the number alone (bug 76). A removal counted when it was sent to the device, not when it was made (84). And one failed port held
the number back for the whole spine (91).

## The options

| Option | Verdict |
|---|---|
| Take the epoch back when a port fails | Right for that port, but every request on the spine would wait for it |
| Ask the switch for its lit circuits for each request | A round trip and up to 4,096 circuits each time, and schedules would have to poll |
| Send changes, as the planner's news of lit circuits does | A lost status or a new leader needs a way to start again |
| List the exceptions in every status | Chosen. Each status stands alone, and the lists are empty at rest |

A status lists the senders whose circuit is not lit now, and those that may still have an earlier one. A gNMI port stays in the second list until its light has been
shown to end. The lists are as of the last epoch applied, so the leader keeps the epoch in which each port last changed, and believes only a status that has reached it.
Asking for the spine's newest epoch would be simpler, but a busy planner keeps a switch a few epochs behind for ever.

A circuit on a failed port no longer holds the settled epoch back. The first version left it so after the repair, while the mirror was still turning, and the fault
simulation found a request that was done too early (seed 186). A repaired port now counts as moving again.

An agent that has lost its device says so once every ToR has released its circuits. The leader then treats it as it does a switch that is down.

## The cost

A status grows by up to two ids for each port that is moving. The leader keeps 16 bytes for each port.
