# 2201. A reservation that did not fit silenced each leader in turn

**Found by** a model that tested the core.

**How it showed.** A ring of 15 ToRs on 128 duplex spines held the leader's loop for seconds. The client then took it to the next leader.

**Cause.** The search for spines ran to its limit of a million steps in one turn, once for each priority that it tried.

**Fix.** A search is an object that takes about a millisecond in each turn. One runs at a time. Requests that need none go on meanwhile, and an entry that claims or closes a port starts it again. Drains and failovers use the same.

The first version then answered `unknown`. The client sends its request again after half a second, and believes a refusal only if every copy was answered. The leader now answers each copy that it had merged.

Holding the log during a search, as the count of paths does, was rejected: any reserver could then have kept out renewals and operators.

**Cost.** A new job waits behind others' searches. That ring is refused after 1.7 s.

**Tests.** `LongSearch.OtherRequestsAreServedWhileItGoesOn`.
