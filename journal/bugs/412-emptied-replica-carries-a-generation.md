# 412. An emptied replica carried a replaced log's generation to the true voters

**Found by** the fault simulation, in the trial of the runbooks of seed 312843, at `888995dc` and at `f9b0dd94`. A model traced it. It has not been shown on real processes.

**How it showed.** Two resumes were forced, and then every disk was lost, the switches' too. So the new log had a lower generation than the one it replaced. After a power cut, three replicas came back on disks of the old log,
and elected a leader, which the switches refused. Two of them were emptied while that leader still ran. The true voters then took no write, and each said "a resume was forced, and this replica's log is from before it".
Nothing was lost or answered wrongly. But an operator who emptied those voters on that advice would lose their log.

**Cause.** The emptied replicas stored the old leader's term, and it stepped down before they had any entries. An empty log is kin to every log, so a voter takes the term of such a replica's message, and then counts itself as left behind.
`stays_out_of_trial` keeps an empty replica from taking a generation from a candidate, but not from a leader. The stored terms at the end of the run show this; the message that carried the term was not picked out.

**Fix.** Two rules, in `Raft::reconcile`:

- A replica with a log takes no later generation from an empty one.
- An empty replica that hears an earlier generation from a replica with a log starts over in that term, as a new incarnation. Otherwise it could never join.
  It forgets its votes, as if it had been emptied once more, and no ballot trusts an empty replica's memory. An earlier `given-up-log` is kept.

**What failed.** At first the empty replica gave way at once. Reading the code showed that a replica of an earlier generation could then break off every snapshot that the true leader
was sending to it. So it now waits until it has no leader, and its last vote is no longer recent. The model first failed because an emptied replica could start the same generation twice, which random bits rule out in the code.

**Cost.** A leader that was given up is no longer stopped by an empty replica that has heard of the resume. The switches still refuse it, and any replica with the new log stops it.

**Not covered.** A replica whose disk is damaged and has no entries left still passes its generation on: it does not count as empty. That case has not been seen.

**Tests.** `tests/consensus/carried_generation_test.cpp`, seed 312843, and `EMPTIED` and `THE_EMPTY_ARE_HEARD` in `spec/forced.pml`. Those two cases have no ordinary elections, as the model has no distrust of restarts.
