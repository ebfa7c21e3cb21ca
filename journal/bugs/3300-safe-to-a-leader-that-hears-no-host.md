# 3300. A leader that hears no host calls a drained rotor safe while it is used again (open)

**Found by** the model that fixed [3296](3296-safe-by-an-old-word.md), which leaves it over. It was shown in virtual time.

**How it shows.** A rotor is drained and safe. Every collector dies, and the leader changes, so the hosts do not know where to report. The only other rotor dies, and the ToRs use the drained one again.
`status` lists the collectors and hosts as missing, but still calls the rotor safe. By reading, the same holds with over 64 hosts and no change of leader.

**Cause.** A silent host's last word stands, and the log's record stands in for a word that the leader lacks. Only the hosts know that they have gone back to a part.

**Why it stays.** That rule keeps a safe spine safe while a host is off, under any leader. To doubt it only where a pair may have no other path, the leader would need word of the static and rotor spines, which comes only from hosts.

**Cost.** None, as it is open.

**Test.** `WithoutCollectors.NorIsItSafeToALeaderThatHearsNoHost` is expected to fail.
