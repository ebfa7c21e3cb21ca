# 4322. During a change of voters, a forced resume counted no switch

**Found by** a model that read the fix of [4261](4261-a-resume-counted-the-wrong-switches.md). Spin and a unit test then showed it. It was never run with real processes.

**How it showed.**

1. The voters are 0, 1 and 2. Replica 1 dies, and leader 0 begins to put spare 3 in its place.
2. Replica 2 dies before it stores that entry, so only 0 and 3 have it. Every demand-aware switch is silent too, or has been moved.
3. `force-resume 1 2` says that it is done, with no `--destroyed`.
4. Replicas 1 and 2 start again beside most of the switches' folders, cut off from the rest. They are most of the voters that they know, so they confirm requests, which are lost.

**Cause.** `are_most_of_known_voters` looked at the voters of the best log's last entry, committed or not: 0, 2 and 3. The command names only one of those.
The former voters are in that entry too, but a status does not list them. Replicas 0 and 3 satisfy `most_voters_hold`, so `plan_resume` had no switch to tell.

`spec/given_up.pml` missed it twice over. It changed voters in one step, and its command always counted the switches, where the real one does not if most voters survive.

**Fix.** The model came first. It now has both, and fails with `CHANGING_VOTERS_ARE_SETTLED`. While the best log's voters are changing, any replicas that the command names are taken to be able to lead.

| Not taken | Why |
|---|---|
| List the former voters in the status | It is exact, but spares a count only where the survivors are most of both sets of voters. Those elect a leader without any forcing. If they do so just as the command runs, it now waits for the switches in vain |

**Test.** `ShuttingOut.TheFormerVotersCanLeadUntilTheChangeHasCommitted`.
