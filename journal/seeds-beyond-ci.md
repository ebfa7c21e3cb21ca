# Seeds beyond CI's, where the test was wrong

| Test and seed | What happened | What the test does now |
|---|---|---|
| Forced-resume storm, 4097, 22956 and 28909 | An empty replica was forced, founded a second log, and was a learner of the first. Its log was the later, by date or else by generation, so no leader may overwrite it. The operator in the test never emptied it | It empties a replica only if that holds another log, and a later one. An earlier log must still give way by itself |
| The same, 25280 | The operator forced three logs at once, and took the first leader for the last. The final write went to a log that was replaced 2 ms later | It lets the elections end before it looks for a leader |
| `fault_sim` 5627, restore | An earlier backup was restored over a later one, and pinned a port that had been drained in between. The manual says that this is refused | It requires the refusal in exactly that case |
| `fault_sim` 6995, runbooks | Old disks elected a leader that the switches shut out. Its refusal says to stop those replicas, in one of two wordings, and the test knew one | It follows both |

The storm gave its resumes no date, unlike the controller. It now runs both ways.
`ALeaderNeverOverwritesALaterLogThatItsLearnerFounded` shows the first case by itself.

## A failure with no known cause

A seed takes 0.37 core-seconds, and no function has over 2.1% of that. So I tried GCC 12 with `-fprofile-use -flto` on a unity build. That build failed seeds 3, 11, 13 and 19, which the ordinary one passes.
In seed 3 the two narrations differ in one reply, `committed` for `done`, and the trial of a restore then never ends. The instrumented build passed 240 seeds, and `-Wodr` found nothing.
It turned out to be [the compiler's fault](bugs/2801-a-build-with-profile-feedback-fails-seeds.md). No released build uses those flags.

## A test that raced the supervisor

`test_a_forced_resume_passes_over_the_revoked_key_of_a_removed_replica` put back a `cluster.toml` that marked voter 3 as a spare, and then killed it. A supervisor rightly starts such a spare,
so on a busy machine the forced resume was refused: "replica 3 is not gone". The command now reads the old file from a copy of the folder, and the faults and assertions are the same.
