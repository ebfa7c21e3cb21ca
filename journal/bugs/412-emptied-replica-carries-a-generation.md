# 412. An emptied replica carries a replaced log's generation to the true voters (open)

**Found by** the fault simulation, in the trial of the runbooks of seed 312843, at `888995dc` and at `f9b0dd94`. A model traced it. It has not been shown on real processes.

**How it showed.** Two resumes were forced, and then every disk was lost, the switches' too. So the new log had a lower generation than the one it replaced. After a power cut, three replicas came back on disks of the old log,
and elected a leader, which the switches refused. Two of them were emptied while that leader still ran. The true voters then took no write, and each said "a resume was forced, and this replica's log is from before it".
Nothing was lost or answered wrongly. But an operator who emptied those voters on that advice would lose their log.

**Cause.** The emptied replicas stored the old leader's term, and it stepped down before they had any entries. An empty log is kin to every log, so a voter takes the term of such a replica's message, and then counts itself as left behind.
`stays_out_of_trial` keeps an empty replica from taking a generation from a candidate, but not from a leader. The stored terms at the end of the run show this; the message that carried the term was not picked out.

**Fix.** None was tried: it was found too late to change the Spin model first. A voter with a log could ignore a later generation from a sender with none. The sender would then also have to give that term up,
or it could never join, and its stored term stands in for its votes. So that needs `spec/forced.pml`.

**Test.** `tests/consensus/carried_generation_test.cpp`, which is expected to fail.
