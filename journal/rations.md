# Hosts hold back what the leader has no time for

The figures are still to come.
