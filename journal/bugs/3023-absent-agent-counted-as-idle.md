# 3023. A ToR whose agent was away counted as idle

**Found by** a model that tested the connectors.

**How it showed.** A waiting drain took a needed circuit for good, and `demand` gave 0 Gb/s with no ToR unheard.

**Cause.** With no counters, the host went on sending fresh, empty rows.

**Fix.** The host says that it is unmetered. The leader then counts it as stale, and `demand` and `record` as unheard. Sending no rows at all was simpler, but the host's word on drains travels with them.

**Cost.** While such a ToR is not drained, no other ToR is called free of traffic.

**Test.** `test_a_tor_whose_agent_is_away_is_unheard_and_not_idle`.
