# 262. With no exporter column, an import guessed who had seen what

**Found by** a model that tested the rehearsal commands.

**How it showed.** A flow of 20 ms that two exporters saw 17 ms apart counted twice. Three increments a second apart counted as the largest one.

**Cause.** Exporters were inferred from overlap alone, with a slack of 2 s.

**Fix.** That of [218](218-updates-seen-twice.md). Also, a brief record that repeats the count of one just before it now stops the import, which names `--repeats`.

**Cost.** Such files need the option.

**Second fix.** Exporters that cut a flow into records and add a final total were traced to three causes.

- One exporter's last record could follow another's total, and counted on top of it. Unnamed records are now shared out twice, by the first exporter that fits and by the nearest.
  If the totals differ by over 1.25%, the import stops and asks for the exporters. With no margin, 3.7% of recordings were sent back instead of 2.6%.
- An exporter whose records all overlap by the same few milliseconds lost a very short last one to another. That overlap now identifies it.
- With starts in whole seconds, a total was known as one only after two of its parts. It is now also known if later records make up its rest exactly. This hit named exporters too.

Of 80,000 seeded recordings, 22 were wrong before these and the fix of [314](314-copies-rounded-apart.md), and 7 are now.

**Third fix.** A wider sweep (120,000 seeds, and 40,000 with starts on the edge of a second) had 36 wrong, one by 16%. All but two had starts on whole seconds.
The earlier fixes had each taught the inference one more case. This one checks its result instead: if exporters were inferred rightly, each one's view is the whole flow. So the views
must agree within 1.25%, and nothing may count beyond the fullest. If not, the import stops.

| Step | Wrong | Asked for `%ra` |
|---|---|---|
| Before | 36 of 160,000 | 2.8% |
| The check, on whole starts only, with the three small fixes below | 14 of 160,000 | 3.1% |
| Also on exact starts, where `--repeats` settles it, and two near records that end a view are in doubt | 2 of 160,000 | 3.1% |

The 14 were mostly one brief flow, rounded two ways, which had passed for one exporter's two records, so there were no views to compare. The three small fixes were not measured one by one, as each mended one seed:

- A counter that restarted in the second of its last update sorted before that update, by its bytes. A fallen total now goes last.
- One start in a thousand is whole by chance. A named exporter now counts as rounding only if all its starts are whole.
- A record beside another took its whole duration for the time that it added, so the next one passed for a copy.

**Not taken.** Refusing every connection with whole starts and several unnamed views is simpler, but going by the generator's odds it would send back some 9% of recordings, nearly all of which were read rightly.

**A wrong test.** `ARecordThatBridgesAPauseIsStillADuplicate` counted rows only. With no exporters and bursts of a second, the new check refuses its file, in which the long record may as well follow the first burst. It now checks each row, and that refusal.

**Fourth fix.** The last two had one cause: a short last record went to the wrong view, which then was the fullest. Edge seed 15135 was 0.09% over, inside the margin, and seed 79103 3.6%,
where `--repeats skip` had waived the check. The margin stood in for the real question, which is whether the views' difference could be one misplaced record. So if the fullest view exceeds another
by as much as any one of its own records, the import stops, and names `--repeats keep` and `%ra`.

None of 240,000 recordings is now wrong (seeds 1 to 120,000 and 200,001 to 260,000, and 1 to 60,000 on the edge; 80,000 of them were never tried before). 3.9% are asked for `%ra`, where 3.1% were.
Not taken: asking that unnamed views be exactly equal, which would send back any file in which one exporter missed a packet.

**Fifth fix.** A model that tested the fourth wrote its own generator, in which up to three unnamed exporters cut a flow at different instants. Two that each cut a brief flow in two, within one whole second, passed for one exporter, and counted twice.
A near mix also won over a reading whose views agreed to the byte; that now stops the import, in each row below.

| With starts in whole seconds, it also stops if | Wrong, of 3,000 | Worst | Asked |
|---|---|---|---|
| The fullest view's records could not have run in turn | 14 | 92% | 793 |
| Views differ at all, or each has two records of one start | 2 | 0.17% | 900 |
| **The fullest has two records of one start, and no other views equal it** | 4 | 0.30% | 897 |

The second refused two files of the tests that are read rightly, and sent back 5.5% of the first generator's. The four that are left are within the margin of 1.25%. In the one that was traced, a last record of 29 ms went to the wrong view.

**Sixth fix.** Every earlier fix kept a margin within which views could be mixed, and the test allowed 2% for it. With that allowance taken out, the test showed how common the wrong answers still were.
Now there is no margin by default. Unnamed views that differ at all stop the import if a record of one begins within 2 s of where a record of another ends, or if they share their updates' times.
`--fullest-view` gives the old estimate, for files that cannot be exported again.

| Rule | First generator: wrong, of 60,000 | Asked for `%ra` | Exporters that cut at their own instants: wrong |
|---|---|---|---|
| Before | about 770, by up to 2% | 4.7% | 9 of 30,000 |
| Stop if views differ at all | 7 of 1,500 or so | 12.6% | 0 of 3,000 |
| Only if they could be mixed; also at two unlike copies of an increment | 36 | 12.9% | 1 of 120,000, doubled |
| **Also at unlike copies of a total, and at three brief records of which one is the sum of the others** | 4, by 0.02% at most | 13.5% | 0 of 120,000 |

The second row refused two files of the tests that have only one reading. It also missed most of the wrong answers, against my guess: two exporters that agree on a start are taken for one, and the larger of each pair of updates counted.
The generator gives 30% of its recordings two unnamed exporters, so the share that is asked says little about real files. One of the last four is off by a byte. In the other three, two exporters update one start within
milliseconds of each other with counts that one exporter could have sent. They were read, not traced. The manual lists that case among the records that look like others.

**Seventh fix.** A model that tested the sixth traced those four. In three, two unnamed exporters' totals passed for one exporter's, which is harmless until the counters restart, each from its own last count.
A restart right after two updates that end together now stops the import. In the fourth, the first of two views of a brief flow counted, where the fuller should. The second now adds what the first missed.

| Recordings | Wrong | Asked for `%ra` |
|---|---|---|
| Seeds 1 to 40,000, which held the four | 0 | 13.3% |
| 40,000 fresh ones, from 500,001 | 0 | 13.4% |
| The same with `--fullest-view` | 516, from 0.5% too low to 0.9% too high | 4.8% |
| 40,000 fresh ones, from 540,001, whose connections all start in the last millisecond of a second | 3 | 13.8% |

So `--fullest-view` can be too low as well, which its message now says.

**Eighth fix.** Those three, and 17 of 360,000 further recordings, had these causes. One more came from the next 200,000.

| Seeds | Error | The records | Now |
|---|---|---|---|
| 554332 | 2.7% | Two unnamed exporters take turns to update one start | The seventh rule is general: after an early update, any count that would be added whole stops the import |
| 573220 | 0.5% | Each of two unnamed views ends in the same near copies | Views that agree no longer waive that check |
| 1018653, 1088117 | Up to 21% | One unnamed exporter's counter restarts in the second of its last update | `--repeats keep` gets a named exporter's order |
| 1071713 | A trace | A last record may be part of the total before it | Asks for `--repeats` |
| 1055478 and two more | Up to 17% | Each record's copy is rounded to the next second, so a stream seems a second longer | Asks for `--repeats` |
| 2019016 and five more | Down to -5.3% | Two unnamed views agree only because each lost as much to the other | Asks for `%ra` |
| 549631 and six more | Down to -7.0% | Two equal records on successive seconds, among exact copies of others | Unchanged: the import stops there, and `--repeats keep` gives the true bytes |

The last row is the test's user, who answers `skip` whenever the file has any copy. Nothing in the records settles it. Exact copies count once under either answer, which the manual now says.

Of 100,000 recordings that were never tried before (from 4,000,000, three quarters on the edge of a second), none is wrong, and 13.6% are asked for `%ra`. Every earlier sweep found a new case, so rarer ones are likely.

Not taken: stopping whenever unnamed records with whole starts share a start and differ. It is simpler, but refused three files of the tests that are read rightly, asked 17.3% for `%ra`, and does nothing for named exporters or exact starts.
A wrong guess: seed 1055478 was twice mended as a case of unnamed exporters, though it went wrong only after they had been named.

**Test.** `tests/trace/known_traffic_test.cpp`.
