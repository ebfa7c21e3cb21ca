# The gNMI driver against a server that we did not write

The emulated device shares the driver's authors, its `.proto` and its reading of the specification, so a shared mistake passes every test. google/gnxi's server (`9e420f7`) shares none of them.
It was built with Go 1.26, Debian's gRPC and ygot of May 2022, and given a small YANG model in OpenConfig's style: ports that are numbers, a status that is an identity, and a block that is a truth value.
Some twenty lines of glue made the state follow the configuration, and refused one output. Parsing, validation, Get, Set and Subscribe were all gnxi's own. None of that is in this repository.

The cluster had 16 ToRs and `timeout_ms = 1000`. Each row is one run, on a loaded machine.

| Driver | Result |
|---|---|
| 0.6.0 | No contact: "subscription mode ON_CHANGE not implemented" |
| After bugs 431 to 445, with every test passing | Contact, but every Set failed |
| With leaves of their own types | Sets worked, but ports failed at random, and contact ended every 4 s |
| With samples of the whole branch | All of the below |

| Step | Time |
|---|---|
| First contact, with the wait for earlier Sets, and for a state that stands in for an empty list | 3.0 s |
| First pin, which finds the wording of a leaf | 3.9 s |
| Later pins | 1.0 to 1.9 s. It samples once a second |
| A cross-connect that it refuses, with ABORTED | That port is named, and a lit circuit still answers a ping |
| An orderly restart of the agent | In contact after 0.2 s, with no wait. The pinned circuit answers a ping |

## What it taught

**A leaf may have to come with its own type.** gnxi reads JSON at a leaf as an object, and fails with INTERNAL. The specification allows both forms, and nothing tells a client which one a server takes.
I weighed a trial Set at contact, but no write of a block is harmless if it lands late. Sending typed leaves first would have changed what every working device gets. So `SetWording` tries the other form when a Set with a
bare leaf fails and none has yet succeeded. That costs one failed Set in an agent's life.

**A wildcard can garble a sample.** For `/ports/port[number=*]/state`, gnxi gave both of a port's leaves the same path, that of either one by chance. From its source, it also syncs once for each path, and stops sampling a path that
is absent. All three go away with one path and no wildcard, so that is now tried first for samples. ON_CHANGE still starts with single leaves, as a branch may hold counters.

**What held.** Its empty list is NOT_FOUND, it ignores election ids, it sends no deletes, and its leaves come as `uint_val` and `string_val`.

## Still untried

SONiC's server, any vendor's, and a server of someone else's that streams ON_CHANGE. `tests/e2e/test_gnmi_servers.py` keeps gnxi's demand for typed leaves in the test suite.
