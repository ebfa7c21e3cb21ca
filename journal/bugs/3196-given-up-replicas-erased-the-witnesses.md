# 3196. Replicas that were given up erased the witnesses of a forced resume

**Found by** a model that tested the fix of [3166](3166-switches-from-copies-revive-a-leader.md). No release had it.

**How it showed.** The replicas of a replaced log came back beside emptied switches, and were refused. After one restart they confirmed a pin.

**Cause.** That fix read the last accepted resume off the keyring that a process held. But any led log's keyring replaces another log's. The same choice caused [3197](3197-an-abandoned-resume-stopped-an-upgraded-cluster.md).

**Fix.** The resume is a field of its own, which only rises, whatever the log. A replica whose keyring has never changed now hears it from any neighbour too.

**Cost.** Twelve bytes in the file `keyring`, which 0.7.0 then takes for damaged until a replica has told it anew.

**Test.** `test_collectors_remember_a_new_log...` in `tests/e2e/test_returning_leader.py`. The tester's form of it was seen to fail first, and passes now.
