# 440. Figures of one name differed

**Found by** a model that tested the pages against the result files.

**How it showed.** The live page had a p50 of 11 ms where the result had 0. A comparison's headline had a missed share of 4.15%, and its table 4.20%.
"By step" said that no circuit was lit, when all had been lit ahead.

**Cause.** There are three sets of needs: those that waited, all that began after time zero, and those with the needs of time zero. Each place chose its own, and all used the same words.

| Name | Was | Is |
|---|---|---|
| Retarget time, live | Only needs that a new circuit met | As in a result: 0 if the circuit was lit, and endless if a need of 50 ms ends unmet |
| Missed share | Without time zero in tables, with it in headlines, and the larger of the two in limits | Without. The other is "missed share with start", and has its own row |
| Needs never met | With time zero in tables; without it in the terminal, the chart and `score.never_met` | Likewise |
| Fullest buffer | Bytes in tables, a share in headlines | Bytes |
| Committed epoch, live | The leader's in the tile and the badge; raised to the switch's in the table, so a spine could be "settled" eight epochs behind | Raised once, before anything is drawn |

**Fix.** `PairNeeds`, which already timed a ToR's waits, now also counts the needs that were lit already or never met. It looks at a pair's circuits only while the pair waits. The histogram gained a bucket at 0, or interpolation would have shown 0.08 ms.
"By step" now tells no needs, none met, and all lit ahead apart.

**Options weighed.** Calling the live figure a "wait" would have been enough to part the names. But an operator who looks at the live page wants to know whether the cluster does what the rehearsal said, so the figure itself had to match.
Needs never met could have gone in the Prometheus histogram's last bucket. They have no time to add to its sum, and `SlowRetargets` would then fire for as long as planning is paused, so they have a counter of their own.
Renaming `score.p50_ms`, which is of the needs that waited, would break scripts. The manual says which key each name is.

**What still differs, and the manual says so.** A ToR has no trace. It times a need from when it saw it, counts flows, and cannot know that a need which it meets will turn out too brief to score.

**Test.** `test_its_retarget_times_count_the_needs_that_a_result_counts` in `tests/e2e/test_http_page.py`, and `test_each_name_is_one_figure_in_the_page_the_terminal_and_the_summary` in `tests/e2e/test_report.py`.
