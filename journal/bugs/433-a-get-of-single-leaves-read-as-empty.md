# 433. A Get that was answered leaf by leaf read as no cross-connects

**Found by** a model that read the gNMI specification.

**Cause.** The configuration had a reader of its own, which looked for JSON objects that name two ports, and ignored paths. The state's reader knew paths, but only leaves of text. The messages lacked
every other type of value. An answer that could not be read looked the same as an empty one.

**Fix.** `LeafFinder` reads everything. A cross-connect's two ports are leaves like any other, and their paths come from the model's `connection_value`. I went through the specification (0.11.0) and its history:

| It allows | The driver |
|---|---|
| Any scalar type, a leaf-list, ASCII, bytes; the old `value` field | Turns each into JSON in the gRPC module, and compares leaves as text |
| `any_val` and `proto_bytes` | Cannot read them, says so if the leaf matters, and ignores them if not |
| A prefix; the old `element` paths; escapes; several keys; modules on names, keys and identities | Parses paths, where it used to compare text |
| Lists as arrays, or in plain JSON as objects | Reads both |
| A delete and an update that replace a branch; `atomic` | Takes the last word on each port, so nothing seems to fail in between |
| Errors inside a successful answer, before 0.4.0 | Treats them as gRPC's own |
| NOT_FOUND for an empty list | Goes by the state, once the last Set has had time to show. An agent that has been idle does not wait |
| No deletes in SAMPLE mode | Takes a peer for gone when a dark port is sampled twice without it |

As a guard against forms that I have not thought of, a port that the state shows lit and the configuration does not list is taken from the state.

**Not done.** POLL subscriptions, so a server must be able to stream. Timestamps are still ignored: the specification lets notifications come out of order, but a device's clock may step, so
only the order of each leaf's values is trusted.

**Tests.** `OcsCodecTest.ReadsTheStateInEveryFormOfPathAndValue` and its neighbours; the new habits in `LightPassesWhereverItSaysSoAndEveryMoveEnds`; `tests/e2e/test_gnmi_servers.py`, whose server is in Python.
