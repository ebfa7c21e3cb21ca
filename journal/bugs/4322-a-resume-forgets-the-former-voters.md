# 4322. During a change of voters, a forced resume may count no switch

**Open. Found only by reading,** by a model that reviewed the fix of [4261](4261-a-resume-counted-the-wrong-switches.md). It was not run.

**How it would show.**

1. The voters are 0, 1 and 2. Replica 1 dies, and leader 0 begins to put spare 3 in its place.
2. Replica 2 dies before it stores that entry, so only 0 and 3 have it. Every demand-aware switch is silent too, or has been moved.
3. `force-resume 1 2` says that it is done, with no `--destroyed`.
4. Replicas 1 and 2 start again beside most of the switches' folders, cut off from the rest. They are most of the voters that they know, so they confirm requests, which are lost.

**Cause.** `are_most_of_known_voters` looks at the voters of the best log's last entry, committed or not: 0, 2 and 3. The command names only one of those.
The former voters are in that entry too, but a status does not list them. A switch with its own folder would know them, and none answers.
Replicas 0 and 3 satisfy `most_voters_hold`, so `plan_resume` sets the number of switches to tell to 0.

Bug 4261 leaves open only voters that nothing in reach remembers. Here the survivors do remember them.

**A fix.** Take the named for able to lead whenever `voters_changing` is set, or put the former voters in the status. The model in `spec/given_up.pml` changes voters in one step, and so would need the step between.

**A test.** In `ShuttingOut`, give the best status `voters_changing` and the new voters, let no switch answer, and expect a refusal.
