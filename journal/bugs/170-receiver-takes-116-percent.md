# 170. With background to `*`, a ToR received 116% of its links

**Found by** a model that tested the rehearsal commands.

**How it showed.** Flows and streams went to one ToR, beside rows to `*`, with no fault.

**Cause.** Spread bytes were counted only against the rotors. Where streams had filled those, they took no room at all, and flows got the whole of the static spines.

**Fix.** Flows get what is left in the book of all downlinks, which [bug 165](165-spread-traffic-ignores-drained-ports.md) added. The same run now gives 97%.

**Cost.** As for 165.

**Test.** `Budgets.FlowsGetOnlyWhatStreamsAndSpreadTrafficLeaveOfAReceiver`.
