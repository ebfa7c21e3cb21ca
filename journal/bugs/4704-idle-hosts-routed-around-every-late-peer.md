# 4704. Idle hosts routed around every late peer

**Found by** a profile of [the layout for 250 machines](../a-thousand-processes.md), which was never ready.

**Cause.** Each change in a spine's list of quiet hosts made every host survey its ToRs' rotor slots again, though it had no traffic. That took tens of milliseconds, which made more hosts quiet.

**Fix.** A data plane learns of outages only once it has been given traffic or a circuit, and looks barred ports up in a table.

**Test.** None: only the processor time changed. `bench/start_cost.py` shows it.
