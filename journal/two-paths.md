# Sending a need's messages by two paths

## The problem

Between machines, p99 is set by single late packets. In rehearsal, sending each message twice took it from 48, 60 and 43 ms to 28, 34 and 36.
But rehearsal draws two thirds of a packet's delay afresh for each copy, which nobody had measured.

**The question for real machines:** when a message is late, is its copy on time, if that goes by a second connection, as a datagram, or through a third machine?
One machine cannot say, as it has no path. Three small ones can, with `bench/two_paths.py`.

**The second question for real machines:** rehearsal's model of delay has now been shown wrong, so it cannot rank what is left. Under the load of 4,096 ToRs, which of these
lowers p99: fewer bytes, reports straight to the leader, reports by both routes, or less emulated traffic? And are the paths still alike under that load?
It takes the 16 machines on which 0.6.0 was timed, since fewer would put replicas beside hosts.
