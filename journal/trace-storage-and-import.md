# Trace storage and import

Figures are from `import_bench` on a 32-core AMD EPYC virtual machine that was running other jobs. The load average
is given where it mattered, and it did: the same import varied up to threefold with it.

## Storage

Five seconds of `drift` on 4,096 ToRs is 1.2 million rows, which need not be sorted. A run ten times as long may take
little more memory. Between 16 and 1,000 readers each want the rows of their own ToRs, in time order.

| Layout | Outcome |
|---|---|
| All rows in memory | Not built: 40 bytes a row is 475 MB for 50 s |
| One sorted file, which every reader filters | Not built: 1,000 readers would each read all of it |
| One stream for each ToR, merged by the reader | Not built: a buffer for each ToR, and a heap operation for each row |
| Time cut into slabs of 32,768 rows, each grouped by source | Chosen |

A range of ToRs is one stretch of each slab, so a reader reads nothing but its own rows, and all readers together hold
about one slab. Each row carries its 16-bit rank in the slab, so time order comes back by sorting 32-bit keys.

| 1.2 million rows | |
|---|---|
| Load: parse, sort on disk, write slabs | 315 ms |
| Read through 1, 16 and 1,000 cursors in turn | 43, 40 and 90 ms |
| Peak memory of `trace stats`, on 5 s and on 50 s | 31.8 and 32.7 MB |

libcsv took 157 ms to split that file into fields, and a loop that only looks for the separator took 48 ms. So lines
with a quote go to libcsv, and the rest to the loop.

## Import speed

The target is 1,000,000 records a second. The benchmark has 2,000,000 records, as wide as the real tools print them,
and every flow is seen twice.

| Records a second | Load | nfdump, 48 columns | nfdump, 10 columns | goflow2, 860 bytes a line |
|---|---|---|---|---|
| One thread; JSON scanned only up to the last key needed | 12 | 0.88 M | 1.41 M | 0.60 M |
| Chunks parsed on 8 threads, collected by the reading thread | 33 | 1.13 M | 1.39 M | 0.82 M |
| The parsing threads take turns at collecting; buffers handed over, not copied | 30 to 41 | 1.75 M | 1.78 M | 1.06 M |
| Nearly the same code, on a saturated machine | over 140 | 0.57 M | 0.99 M | 0.41 M |

The first guess was that stopping early in each JSON line would be enough. It was not, and the profile was flat: no
function had more than 10%. Stopping early also left the rest of the line unchecked. With threads, whole lines are
validated. That is paid for in processor time, 2.6 µs a goflow2 record in all, so goflow2 needs about three free cores
to reach the target. What remains serial is reading the file and counting its lines, then the two merges and the output.

The simulators' formats need no threads: 2.9 M a second for htsim, and 2.5 M for connection matrices.

## A flow seen by two exporters

These were weighed on made-up cases, which are now tests, and not on a real network's records.

| Rule | Why not |
|---|---|
| Drop records that are equal but for the exporter | Exporters differ in clock, in sampling, and in where they cut a long flow |
| One exporter for each pair of ToRs | Loses traffic when parallel paths each have an exporter |
| Keep only the time that no earlier record of the flow covers | The total is then a blend, equal to neither exporter's count |
| The exporter that saw most speaks for the flow while it saw it | Chosen |

It costs a second sort, by flow. It cannot be right for sampled packets: a small flow that only one of two samplers
catches is kept, so small flows are overstated up to twofold. The records cannot tell that from two parallel paths.
The import warns, and the map can name the exporter to believe for each source.

## What checking found

- nfdump 1.7.1, fed the same NetFlow from two addresses, gave whole-second starts with millisecond durations, bytes
  already multiplied by the sampling rate, and a summary trailer. Its output imports with each flow counted once.
- nfdump 1.7.5 and 1.7.8 and goflow2 1.3.7 and 2.2.6, built from source, were sent known flows as NetFlow 5 (sampled and
  not), NetFlow 9, IPFIX and sFlow. Bytes and times imported as sent, with three exceptions:
  - `-o csv-fast` counts milliseconds since 1970, and was refused. It now imports.
  - The newer `-o csv` has no exporter and no reply bytes. A record with no duration from two exporters counted twice,
    which cannot be told from two samples of one flow. The manual now exports both columns.
  - Given a NetFlow 9 record with `OUT_BYTES`, goflow2 1.3.7 printed that as `Bytes`. No importer can undo it.
- A connection matrix's `start` is in picoseconds, although htsim's generators take microseconds as their argument.
- Treating every line that starts with `#` as a comment silently lost a row whose first cell was `#DIV/0!`. Trying
  the files as spreadsheets save them showed it, and it is now an error.
- The readers of files held up against files saved in other ways; the arguments did not. `--tors 010` meant eight,
  an empty `--faults "$F"` meant no faults, and so did a pipe for every fabric of a comparison but the first.
- Fuzzing found nothing, in 15 targets under the address and undefined-behaviour sanitizers: 20,000 seeded mutations
  each, and 45 s each of libFuzzer. That was only 7,000 to 144,000 inputs for a text format, against 0.6 to 1.2 million
  for a binary one, so it is a shallow search.
