# 280. `HeliostatSchedulesRefused` fired while an added voter led

**Found by** a model that tested the clients and connectors, as a lead. The model that fixed it first made it repeat.

**How it showed.** A spare was added after `cluster prometheus` had been run, and became the leader. The critical alert fired, and the cluster was healthy.

**Cause.** The rule looked for a leader among the targets, and spares were not targets.

**Fix.** The rule also takes the word of any replica whose survey has heard the leader accept schedules. A survey that fails now exports no `cluster_troubles`, since its zeros would have passed for that word.
The other alerts that ask the leader were silent in the same case, so spares are now targets, with the role `spare`. Rules that a running non-member would set off leave that role out.

**Cost.** Prometheus lists the spares that are not running as down.

**Tests.** `test_a_voter_that_is_added_later_is_scraped`, and "The leader is not among the targets" in `alerts_test.yml`.
