# A cluster that its network or processors cannot carry

**The question for a machine of its own.** Does the layout for 1,000 machines become ready as processes on 32 cores, and what does each remedy gain?
The usual machine is shared with builds, and stops processes for a second at a time, which hides every other effect.

**The questions for 16 machines.** On 32 cores, 570 hosts became ready and the full 865 did not. Do they on more cores, behind a real network? And do reports that go straight to the leader raise p99?
One machine has no hop to save, and 16 are the fewest that keep replicas apart from hosts.
