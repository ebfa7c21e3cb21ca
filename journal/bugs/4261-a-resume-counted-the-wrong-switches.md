# 4261. A forced resume counted the wrong switches, or none

**Found by** a model that compared `spec/given_up.pml` with the code, after the fix of [3166](3166-switches-from-copies-revive-a-leader.md).

**How it showed.** In each of three live runs, with three replicas and four demand-aware switches, `force-resume` said that it was done, with no `--destroyed`.
The replicas that it had named then started beside three switches, cut off from the rest. They confirmed a pin, which was lost.

| Run | Cause |
|---|---|
| The command refused, and advised to move the switches. The operator did, and asked again | The moved switches stored the resume in new folders. Their old folders came back with the old machines |
| The command was run as the others fell silent, and the survivor had been the leader | A leader was expected to refuse, so no switch was counted. It had stepped down while the command waited for the silent |
| The one replica that was named had earlier been forced on alone | Most voters were left with their log, so it was thought unable to lead |

The first is the usual way: two machines of three hold most of the switches. The model was right about what it had. But it emptied a switch only after the command, and its command always counted.

**Fix.** The model came first: it now moves switches before the command, and fails with `MOVED_SWITCHES_COUNT`.

- The switches are counted if the command names most of the voters that the best log has, or that any switch has obeyed. Then only those count that had their own folder when it began.
- That a survivor leads excuses nothing.

| Not taken | Why |
|---|---|
| Never count a blank switch | After every disk is lost, `status` has the operator name the silent spares. That would always need `--destroyed` |
| Count whenever any replica is named | An ordinary election may win first. No switch then stores a new generation, and the command would wait in vain |

**Cost.** Whoever has lost most replicas and more than half of the switches must bring those switches back, or give `--destroyed`. Nothing is added to requests.

**Tests.** `ShuttingOut` in `tests/operator/shutting_out_test.cpp`.

## What is left

The command cannot know of voters that nothing in its reach remembers. So those that it names can still serve, if they start again cut off beside most of the switches' folders, and:

- they were forced on alone, and every switch that heard of that is silent; or
- they were made voters by a log that the survivors lack, and the switches that knew of that were all moved.

Both were found by reading, and neither was run. Keep replicas that you have given up switched off, and empty their folders before they return.
