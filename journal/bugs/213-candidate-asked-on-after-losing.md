# 213. A candidate went on asking for votes in an election that it had lost

**Found by** `fault_sim`, on seeds 5122 and 6240.

**How it showed.** A second after every fault had ended, there was no leader.

**Cause.** After many elections, one replica's timeout had backed off to two seconds. It began a unanimous election, which it could not win: a
voter had restarted since its trial vote. The candidate asked on until its own timeout. Each request renewed the loyalty of the other
voters, so they refused the restarted replicas, whose timeouts were short.

**Fix.** `Ballot::lost()` says whether an election is lost whatever the silent voters answer. The candidate then stops asking, drops its own
loyalty, and takes its turn for another trial. The rules for granting and counting votes are unchanged, and the Spin models have no timers, so they are too.

**What failed.** The first fix discarded the ballot. `AUnanimousElectionIgnoresAVoterThatRestartedAfterItBegan` showed that an overtaken vote of the
earlier boot may still win it, so the ballot stays.

**Cost.** None known. If the voter that is needed stays silent, the candidate still waits for its timeout.

**Test.** `ACandidateStopsAskingOnceARestartHasCostItTheElection` in `tests/consensus/election_test.cpp`.
