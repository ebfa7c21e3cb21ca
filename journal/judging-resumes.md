# Who may take a switch

**The problem.** Bugs 2110, 2111 and 2114 have one cause. A switch followed any higher token unless it knew a reason not to, and its word then counted. A wrong date, a lost folder and a missed revocation each hid the reason.

**The rule.** A switch's word counts only if it is handed on knowingly.

| From | It is handed on by |
|---|---|
| A forced generation | A resume that lists that generation as heard of |
| Any generation | A resume whose key the switch does not know to be revoked |
| No record | A leader that has evidence that it was not given up |

**Pending.** A key may be revoked long after it forced a resume, and a switch that was off must still follow that resume. So the leader logs when enough switches have accepted it, and the key matters only until then.
A revocation is done once half of the switches have stored it, and a resume needs more than half, so one switch always sees both. The same mark keeps a resume that took one switch and was abandoned from stopping the leader that serves.

**Vouching.** The first design let only other switches or an operator vouch. A fabric with one demand-aware switch would then need a command after each replaced machine.
But a forced resume keeps a member, unless it gives up the whole log. So a leader that every member follows vouches too, if most switches obey it and none refuses.

**What is still taken on trust.** A switch that was put back from a copy cannot know it. Nor can anything stop replicas that were all given up together, if most switches have lost their folders and the rest are silent.
`spec/vouching.pml` takes a round as one step, so it does not cover a switch that answers one side, is emptied and is vouched for by the other within 400 ms.
