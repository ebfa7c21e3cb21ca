# 1520. Live flows got their circuits late

A collective's recording rehearsed to twice the circuit share of the live run. [The journal of recording](../recording.md#flows-that-showed-late) has the cause, the options and the figures.

**Tests.** `tests/tor/flow_outlook_test.cpp`. The agreement itself depends on the machine's speed, so no test asserts it for flows.
