# 3295. A rotor's failed trial cannot end without a majority or collectors (open)

**Found by** a model that checked a record of clients' requests.

**How it shows.** A needed rotor is on trial when two of three replicas die, or both collectors. 70 to 98 of 260 Gb/s drop until they are back. Static parts and ToRs are tried in the same way.

**Cause.** Hosts get a trial as an ordinary drain, and keep it on disk with no time limit. To give the part back takes a commit and a collector.

**Why it stays.** No fix was built. A trial would have to lapse at the host unless a leader repeats it, as a circuit's rest does at its switch. Orders would then mark the parts on trial, which changes the wire and the hosts' files.
Hosts also pass drains to each other through the spines, by term and count, so they would have to agree on a lapse that no leader has numbered. And a host that missed the end of a trial that passed would go back to the part.
That needs `spec/orders.pml` extended first. A leader that gave the part back without a commit would mend only the case in which it survives.

**Cost.** None, as it is open.

**Test.** `TrialOfARotor.EndsWithoutAMajority` is expected to fail. It also shows that the drops end when the replicas return.
