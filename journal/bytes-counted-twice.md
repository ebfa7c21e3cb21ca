# Two contradictions in the account of bytes

**Accepted and refused at once.** The promises said that bytes which a dying host never acknowledged count as both, and the page on results said that refused bytes are taken by none.
The audit already takes whatever it finds a host to have accepted off the refused bytes, so the stronger statement was true, but two checks allowed the weaker. Both now require that accepted and refused
bytes add up to the trace. Without a recorder, `replay` can only go by acknowledgements, and calls the rest `unanswered`.

**Flows at relays.** One paragraph said that congestion never drops a flow, and the next that relays drop all excess transit. Relays never did drop flows. But slow servers could drop a flow to all ToRs, and a
sender dropped flows past a million (bugs 96 and 119). Neither does now.

# A paused host's charts

With one of four hosts paused for 400 ms, all deliveries fell for about 50 ms, then to three quarters, and peaked at over three times the usual rate after the pause. The link model waits 50 ms for a host that
falls silent, and the others wait for the model. The paused host settles its whole pause when it wakes. The time series dates bytes by when they were counted, not by the time that they stand for, so totals are right and
the chart is not. Dating them would need a ledger for each round. That was not built, and the manual says so.
