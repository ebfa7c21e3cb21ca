# Stages that no replica reports, and whose clock they bear

## The problem

[Outside checks](history-checking.md) found lit circuits whose stage was not in `schedule.jsonl`. A replica reports from memory,
and is polled every 20 ms. So the last stages before a power cut were lost if the recording ended before a majority was back, or if
every replica had them in a snapshot. A stage that a forced resume gave up was lost as well, and so were later stages that used
its number again. Around a change of leader, stages were also up to 26 ms late, on clocks that were 26 ms apart.

## Where to get the stage

| Option | Why or why not |
|---|---|
| Wait for the replicas to return | Not built. They may never do so, and it cannot recover a stage from a snapshot or a forced resume |
| Make it up from the ToRs' circuits | Not built. Comparing the two files would then prove nothing. The circuits' epochs only name what is missing |
| Read every stage from the switches too | Not built. It sends every change once more, in the loop that is being measured |
| **Read from the switches what the replicas have not reported** | Kept |

Each poll of a switch names the latest unbroken run of epochs that the replicas have reported. The switch passes over those, and
holds back what it applied in the last three polls. With a leader that answers, it sends nothing but whole matchings. If the
leader has been silent for three polls, or the trace is over, nothing is held back. The switch keeps no state for the observer, and
remembers a command by keeping the vector that it arrived in.

Stages are merged by term and then epoch, since a forced resume uses epochs again. A stage after a gap is held back for 10 s in
which other stages arrive, so that an outage does not use up the wait.

A switch that missed epochs is sent its whole matching. Writing that into every recording would turn a switch's admission into a
stage, and a replay would number its epochs differently. So it is written only once the record has had a break.

All five replicas were killed at a random moment in each of 400 rehearsals of `drift` on 64 ToRs, and restarted in half of them.
Before, 141 had a lit circuit with no stage and no warning, all in the half with no restart. After, none had, and 142 took a stage
from the switches. With no fault, `circuits.csv` and `schedule.jsonl` were the same as before, byte for byte.

## Whose clock

A stage bears its proposer's time. The recorder took out the offset of whichever replica had last said that it leads. That is
the wrong one when a follower answers before a new leader does, or a deposed leader still answers. A stage now names its term,
and the offset of that term's leader is taken out when the stage is written. If that leader never answered, the switches' times are used.

Two more faults showed on reading the poller. It kept a process's offset after a restart, though a process takes the date anew when
it starts. And it timed a reply only if no other was owed, so after one lost request it might never time another. A record now echoes
the time of its request.

## What it hid from the history checker

`only_committed_circuits` then took a switch's word for a commit. A leader was built that commands before it commits, and was killed
four times, each 30 ms after its followers had been cut off. With the halts cleared, its history passed every check. The check now
fails a stage from the switches alone if a majority that was never killed is later in service, since one of those would have
reported it. That finds six circuits in the same history, and none with the real leader under the same faults.

## What is still lost

If a stage's switch dies within three polls of the replicas, the stage cannot be had, and the summary names its epoch. It does so even if a forced
resume uses that number again (bug 2812).
