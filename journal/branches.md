# Telling two histories of one log apart

**The problem.** Raft takes an equal term and index for an equal prefix. Replicas that are all put back from copies break that (bug 2101).
They cannot know that they are copies, but none has a memo, so their first election is always unanimous.

| Option | Why not |
|---|---|
| A random jump of the term at such an election | A term has 32 bits. Jumps of up to 2^20 allow some 8,000 power cuts. And half of the time the abandoned history has the higher term, so its disk wins the next unanimous election |
| A term from the date | Dates are least sure after a power cut, and one wrong date could use up the terms |
| A new generation | There are 4,095, and each raises the number of switches that requests need |
| A random name for each such election | Taken |

The first three were weighed on paper only. `THE_HIGHER_TERM_WINS` in `spec/branches.pml` shows that telling histories apart is not enough: they must be ordered too.

**The rules.**

1. A follower drops every entry from the first branch that only one of the two logs has. That makes log matching sound again, whatever the order.
2. A log that went on without a committed branch counts as empty beside one that has it.
3. If each has such a branch, the one that a majority of the voters holds stands, since every voter stored the start of the later one. With no majority, the operator chooses.
4. A switch reports the branch of the leader that gave it its epoch.

**Eight branches are listed.** A disk that has missed more cannot show what it shares. At first it simply counted as empty, and a test with nine power cuts in the abandoned history
showed the true voters giving way. Now such a disk gives way only to a leader or a majority. If it is in the majority itself and nobody leads, the operator chooses.
Two bugs sat at the edge of that list: [5161](bugs/5161-an-old-disk-at-the-edge-of-sight.md) and [5163](bugs/5163-idle-power-cuts-hid-a-fork.md).

**What branches do not order.** Generations and changes of voters come first, because the switches go by them. Copies from before a change of voters look exactly like replaced voters on old disks, which must lose.
