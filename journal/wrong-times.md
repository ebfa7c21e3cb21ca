# Records with a wrong time, and bytes reported twice

## The problem

Users of pmacct, goflow2 and nfdump report records dated 49.7 days early or late (a 32-bit count of milliseconds that
wrapped), exporters whose clock stands still, and dates of all zeros. Two-line files made after those reports showed
three faults in 0.3.0. A record 49.7 days early gave a 49-day trace with no message. One eight years early became the
trace's zero, so the error named the good line. A zero date stopped the import.

Every rule below was weighed on made-up cases, which are now tests, and not on a real network's records.

## Telling a wrong time

| Rule | Outcome |
|---|---|
| Recognise an offset of 2<sup>32</sup> ms, and undo it | Not built: it mends one cause of many, and in a long recording the true time is a guess |
| Compare each record with the one before it | Not built: exports need not be in order, and the first record may be the wrong one |
| Refuse what lies far from the median | Not built: "far" depends on the recording's length, which is what the wrong records spoil |
| Compare with the time of receipt | Only a warning: many files lack it, and it is years off in a capture replayed to the collector |
| Part the file at silences of over a day, and believe the largest part | Chosen |

The chosen rule needs no order and no second pass. It keeps one summary for each ten minutes in which a record starts,
and the rows of other parts are dropped as the sorted rows are written. It serves the simulators' formats too.

Three details came from trying to break it:

- If the counter wraps inside a flow, only the start is wrong. That record lasts 49.7 days and bridges the silence, and
  it would also speak for the flow against another exporter's good record. So durations are checked first.
- A busy exporter with a stopped clock can hold most of the records. A part in which all records start at one instant
  therefore counts as one record.
- The clock tick, over which samples are spread, was worked out from all rows. A skipped row could change it, so each
  summary now has its own.

A day is a judgement. It is far below 49.7 days, and above any time zone and any pause of a collector overnight. Errors
below it cannot be told from a true pause, so they draw a warning. An exporter that is hours off in a recording of many
hours, with no time of receipt, is not noticed.

The first version took an empty duration for none. Trying files with an emptied cell showed that this squeezed 3 GB into
10 ms without a word. It now takes the end time, or stops.

## One exporter, two records

goflow2's direction key now tells ingress from egress, as nfdump's did. But goflow2 prints it only if it is configured
to. Treating all overlapping records of one exporter as duplicates would cover that, but nfdump's older columns round
starts to whole seconds, so a flow's successive records seem to overlap. Only records equal in ports, start, duration and
bytes count once. Records with no duration are exempt, since two sampled packets are often alike.

## Mirrored bytes

One record with equal bytes both ways may be a ping. So the test is over an exporter's whole output: two or more records,
all equal both ways. Replies wait in a scratch file until the end, or until their exporter shows one unequal record,
which an honest one does almost at once. An exporter that saw nothing but pings loses its replies, and the warning says so.

## One rule for records that overlap

0.4.0 counted a firewall's updates and its final total twice, and skipped some of the increments of an exporter that gives every record
the flow's first start. Running totals look just like such increments, except that they never fall.

| Rule | Outcome |
|---|---|
| Keep the longest record | Right for totals, and loses three quarters of four increments |
| Decide for each connection | Two increments that happen to rise are taken for totals, which halves a typical connection |
| Decide by which reading gives the steadier rate | A guess about the traffic, and silent when wrong |
| Decide for each exporter: one count that falls proves increments | Chosen. Connections in doubt wait in a scratch file until the end |

Counts that never fall prove nothing, so that reading comes with a warning and an option. Where starts are whole seconds, records shorter than a
second only seem to overlap, and are left alone unless their bytes add up exactly.

## The night when clocks go back

nfdump prints local time with no zone, so two hours fold into one. Unfolding by the order of the file would be silently wrong for a sorted
one. Refusing every step back would refuse files sorted by size. So a step back is refused only within the hours that repeat in Europe, North
America and Oceania, and any other record in such an hour draws a warning. The time zone database would add the rest, but a minimal system lacks it.
