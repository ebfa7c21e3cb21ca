# 4024. Only the quota of the topmost control group was seen

**Found by** a model that ran a rehearsal as a batch system would.

**How it showed.** Under a quota of one core, a rehearsal started many threads, which spin while they wait.

**Cause.** It read `cpu.max` at the top of `/sys/fs/cgroup`, which is the process's own group only in a container. `score` did not look at all.

**Fix.** It takes the least quota on the way from there to the group that `/proc/self/cgroup` names, in either version of control groups. `score` uses the same count.

**Tests.** The last two of `ControlGroups`, in `tests/sim/thread_count_test.cpp`.
