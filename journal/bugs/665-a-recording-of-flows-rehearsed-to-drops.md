# 665. A recording of flows rehearsed to drops

**Found by** a model that tested the core. It was never released.

**How it showed.** A live run of flows dropped nothing, and its recording dropped 4 to 8%.

**Cause and fix.** An emulated flow was recorded as a stream of what it offered. It is now a flow. [recording.md](../recording.md) has what else was tried.

**Test.** `test_flows_are_recorded_as_flows_until_ctrl_c`.
