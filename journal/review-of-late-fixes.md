# A review of five late fixes

A model that wrote none of them read each against its file in `bugs/`, at `a39674ff`. It built and ran nothing, so every finding here is from reading alone.

| Fix | Verdict |
|---|---|
| [4261](bugs/4261-a-resume-counted-the-wrong-switches.md), forced resumes | It closes its three cases. It left a fourth, since fixed: [4322](bugs/4322-a-resume-forgets-the-former-voters.md) |
| [4262](bugs/4262-a-stalling-leader-finishes-no-trial.md), rests that lengthen | No mistake found. The promise is worded too narrowly |
| [4182](bugs/4182-a-forced-change-takes-the-fibre-of-another.md), forced changes | No mistake found. Its only test is a seed |
| [4301](bugs/4301-a-death-beside-a-gateways-was-never-counted.md), a death beside a gateway's | It does what its file says. The double count of its first version is left in one case: [4321](bugs/4321-losing-the-gateways-for-frames-condemns-living-hosts.md) |
| [4101](bugs/4101-control-gateways-were-paced-for-spines-that-they-lack.md), pacing | No mistake found. Its test no longer describes the gateways |

## What was checked

**4261.** The witnesses are chosen once, before the resume, so a moved switch does not count when the new leader has vouched for it. The fence of an earlier release is not read as blank, so an upgraded switch counts. A record with no voters matches nobody.

**4262.** The span doubles once for each number that lapses: 40, 80, 160 and then 250 ms. It survives a change of the spine's circuits, and the switch holds it between its own settings, even if `stuck_after` is the longer.
No test holds the leader to that series. The fault simulation takes the span from the leader's message, so a leader that went straight to `quiet_after` at the first lapse would pass. The unit test also lost its assertion that the drain ends as done.

**4182.** The worry was that the leader might pick a circuit of the same schedule as the one in the way, which the planner would now refuse while paused. It cannot: `StagedSteps::price` leaves out all that the schedule asks for.
A circuit that a later change displaces anyway still gives up its fibre, and a pin still takes a forced one. Seed 3951 will cease to reach this case when the simulation's draws change, and will then pass in silence. It needs a test of the planner.

**4301.** Only the gateway in use ends a doubt, each doubt is reported once, and a process that stalls counts no checks. The news of a loss adds no route, so the loop over routes is safe.

**4101.** A pace is chosen by role, so the gateways for frames get the same shorter gap, though they reach all 64 switches. Frames wait 9 ms unless they carry a probe, which makes about 11,000 writes a second for 37 hosts, within the budget of 25,000.
But the test still divides the hosts among all gateways, and so bounds the writes for 19 hosts where each has 37. By arithmetic a gateway for control makes about 21,000. The lower bound of 400 is met by a few writes.

## The documents against the code

| Where | It says | The code |
|---|---|---|
| Changelog, gateways | A pause counts no byte as both delivered and dropped | A pause of a lease beside a gateway's death does: 32 GB in the run of 4301. The README's row for 4302 admits it |
| Changelog, upgrade | A resume that gives up most voters needs half of the switches | It needs more than half if no voter survives. It also needs them when it names any replica and most voters do not answer with the log, as with one of two |
| Promise 3 | Bytes sent into a silent process are lost, and counted | Those sent to a paused process are delivered when it wakes, and until then are in no counter. After a death beside a gateway's, they are counted only a lease later, and 4302 can miss some |
| Promise 4 | Each stall of the leader doubles the time, for the rest of the trial | Any lapse does, such as one from a stalled link. It is for one spine, and lasts until nothing rests there, which can span trials that overlap |

The other lines on these fixes agree with the code: the changelog's on schedules and on the division of gateways, and promise 4's on the switches that a request needs.
