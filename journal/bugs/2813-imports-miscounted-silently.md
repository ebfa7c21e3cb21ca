# 2813. Three kinds of flow records were miscounted with no word

**Found by** a model that read the limits in 262, 276, 372 and 437.

**How it showed.** All three repeated. A connection split 3 to 1 over two exporters counted three quarters. A sampled counter of nfdump that wrapped was read as restarted. An exporter whose clock was 45 s off doubled its traffic.

**Cause.** The fullest exporter was taken to have seen all, a count above 4 GiB to have 64 bits, and clocks to agree within 2 s.

**Fix.** Each has two readings, so the import stops and names what settles it.

| Sign | Settled by |
|---|---|
| Named exporters count unlike amounts over one time, and the lesser ones do not add up to the fullest | `--repeats` |
| A total falls from over 4 GiB, and both counts have a divisor that would bring it under | `--falls`, and `--sampling-rate` for a wrap |
| Two exporters have as many bytes for as long, at other times, and both counted | The map's `exporter`, or `--repeats keep` |

One connection can show the first or last by chance. So those are summed over the file, and only warn up to the 1.25% that other readings are allowed.

**A wrong guess.** Views that differ by a sixteenth were first taken for parts at any size. That refused 90 bytes beside 99, so they must also differ by over a packet.

**Still open.** Even parts give the very records of copies along a path, and a half beside two quarters those of a whole beside its parts. The file cannot settle that, and asking would refuse every network with two exporters on a path. Letting `--repeats keep` sum them would double the traffic of those who give it for another reason. It has an expected failure. Exporters that go unnamed and have a wrong clock stay as the manual lists them.
A prefix with several exporters in the map is no sign either, as they may be named to cover for each other. Nor is a small difference of counts: sprayed parts differ by a packet, and so do copies after a loss.

**A try that was undone.** An option let the user say that exporters share the traffic. It left the default as wrong as before, and had [a bug of its own](3209-summed-exporters-of-one-address.md).

**Cost.** More files need an option. `--repeats keep` now sums unlike views of named exporters.

**Test.** `tests/e2e/test_doubtful_records.py`, seen to fail first.
