# 3129. CI failed when a fault seed took a minute under the thread sanitizer

**Found by** CI, on a machine that was a little slower than the one on which the same commit had passed.

**How it showed.** `faults.seeds` failed, only under the thread sanitizer. The line that named the seed was not kept.

**Cause.** A seed that uses 60 s of processor time is taken to hang. The longest of the first hundred takes 1.6 s in the ordinary build. Under the thread sanitizer seeds 78, 85 and 100 took 59 to 60.4 s, and a seed that passes the limit is killed.

**A wrong guess.** A race, since the test had passed elsewhere. But the fault simulation starts no thread at all.

**Fix.** The limit stays. The thread sanitizer no longer runs simulations that have one thread, as it can find nothing there. They still run in the ordinary build and under the address sanitizer.
A wrapper of `pthread_create` showed which of the 3,979 cases start a thread. In the six folders that are now left out, two do, and those still run.

**Cost.** A new case in those folders that starts threads needs `Threads` in its name. Those folders had taken 15,000 of the lane's 16,200 seconds.

**Test.** `scripts/sanitize thread offline`. The failure itself depends on the machine's speed.
