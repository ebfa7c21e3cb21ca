# 438. htsim's endless flows vanished from an import

**Found by** a model that tested the importers on htsim's own examples.

**How it showed.** A matrix with two flows of `size 0` and one of 4 kB imported as 4 kB, with exit status 0. Rows with `msg` or `addon` were refused.

**Cause.** In htsim a size of 0 means that the flow never ends. We took it for no bytes. The parser also took attributes in pairs, and those two may stand alone.

**Fix.** The import stops and asks for `--endless-bytes`. A length in seconds would also need a rate, which the file does not give, whereas a flow of so many bytes already runs at whatever its servers allow.

**The whole kind.** Reading the parsers of Broadcom's htsim and of Ultra Ethernet's fork showed four more:

- The fork counts starts in microseconds, and htsim in picoseconds. The fork's own files, with starts such as 6 and 15, all began at time 0. The import now asks for `--start-unit` if every start would lie within a microsecond.
  We had guessed that the fork's generators would tell the unit, but one writes picoseconds and the simulator reads them as microseconds.
- Triggered flows were counted and skipped. In htsim's all-to-all that is 261,120 flows of 261,632, so it now takes `--skip-triggered`.
- `--skip-malformed`, which the error for an unknown attribute advised, dropped the whole row. `--ignore-attribute` keeps it. Unknown ones are not ignored by default, as one fork has an `admitted` that overrides the size.
- `failure` lines were passed over in silence. They now draw a warning.

opera-sim's lists and the coflow format have no optional fields, and were left as they are.

**Test.** `tests/trace/import_test.cpp`.
