# 613. The lab lost a datagram after an MTU had shrunk

Open, and not traced. In one of four runs of `scripts/lab --seconds 5` on a quiet machine, the case "A receiver's MTU is smaller" lost one datagram of 512, after a round in which all had arrived.
The kernel counted no packet into a dark link.

Two things are new since 0.6.0, and neither has been ruled out. A Linux ToR releases a circuit sooner. And the step for relays comes before this case, and leaves planning paused and one agent dead.
The lab is its only test, and cannot be expected to fail.
