# 3150. While planning was paused, a drain that rearranged a job never ended

**Found by** `RearrangedJobs`, the test of bug 3149.

**How it showed.** The drain was accepted, and then waited for ever, with no traffic: "the pair's new circuit has yet to light".

**Cause.** Nothing clears the circuit that the first step has left while planning is paused. The next step needed its port, and took it for the operator's.

**Fix.** While a drain waits for a job, the job may take the ports of circuits that it has itself left. It costs nothing.

**Test.** The paused third of `RearrangedJobs`, seen to fail first.
