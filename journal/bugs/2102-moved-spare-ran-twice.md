# 2102. A spare that was moved ran on both machines

**Found by** a model that tested the core.

**How it showed.** A spare got another `host` by the manual's steps, which reload only the machine that takes it in. When a voter died, both machines started it.
The twins displaced each other, and one could acknowledge a pin that was then lost.

**Cause.** The supervisor chose its nodes from the file as it was at its start, but a node reads the file as it is now. The watch read the file again only for the `spare` mark.

**Fix.** Before it starts any node, a supervisor checks that the present file still gives it to this machine. That also covers an ordinary replica or switch that dies on its old machine.
The watch starts afresh whenever the files change (2108), and stops a spare that has been moved away.

**What would not do.** A replica that refuses to run unless its `host` is a local address: that breaks machines behind address translation.

**Cost.** One read of cluster.toml for each batch of starts.

**Tests.** The first two in `tests/e2e/test_spares_after_changes.py`. The second at first passed without the fix, as it looked at nodes.json between two revivals. It now waits for the supervisor's word.
