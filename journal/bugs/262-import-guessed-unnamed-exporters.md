# 262. With no exporter column, an import guessed who had seen what (partly open)

**Found by** a model that tested the rehearsal commands.

**How it showed.** A flow of 20 ms that two exporters saw 17 ms apart counted twice. Three increments a second apart counted as the largest one.

**Cause.** Exporters were inferred from overlap alone, with a slack of 2 s.

**Fix.** That of [218](218-updates-seen-twice.md). Also, a brief record that repeats the count of one just before it now stops the import, which names `--repeats`.

**Cost.** Such files need the option.

**What remains.** 4 of 30,000 seeded recordings were still too large. Asking also about like records whose rounded starts are a second apart mended two. The others are 2% and 12% too large.
Both have two unnamed exporters, each of which cuts a flow into records and adds a final total, and copies as well. Their cause was not traced.

**Test.** `tests/trace/known_traffic_test.cpp`, where `TellsApartUnnamedExportersThatEachAddAFinalTotal` is expected to fail. The tester's script passes both ways.
