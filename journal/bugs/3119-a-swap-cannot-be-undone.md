# 3119. A job's swap could not be undone once its old port was taken

**Found by** the model that fixed bug 3073, by reading.

**How it showed.** Traffic held up a swap. In that second a pin, or another job, took a port that the swap had freed. The job could not go back, and stayed partly dark. A schedule that took the port lost its circuit again when the job went back.

**Cause.** A port has one holder, so a job that swaps holds only its new circuits.

**Fix.** The old ones are kept for it. A request that takes ports waits until the swap has been built or undone, and is then checked as usual. Other jobs' moves and later steps keep off those ports.
Fibres are not kept from a job that fails over. If one is taken, the swap counts as a fault, and its new circuits are forced.

**Not taken.** Refusing such requests would refuse some that fit a few milliseconds later. Two holders for a port would have changed every search and the planner.

**Cost.** A pin, schedule, rollback, new reservation or drain of reserved circuits waits for a swap: for one commit as a rule, and for a second if traffic holds it up.

**Test.** `SwapThatIsHeldUp`, seen to fail first for all three requests.
