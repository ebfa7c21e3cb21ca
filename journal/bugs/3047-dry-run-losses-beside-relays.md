# 3047. Beside relays, a dry run can misjudge the losses

**Open.** It is what is left of bug 2213.

**Found by** a model that tested the core, and measured by turning relays on in `RandomDryRuns`.

**How it shows.** In 400 random requests the outcome was always right. In 16 the bytes dropped were off by more than a factor of three. In 2 others the dry run let a circuit go that the leader kept.

**Cause.** Not traced. The estimate places traffic in one pass and leaves out some routes over circuits, where the link model iterates. No fix was tried.

**Test.** `RandomDryRuns` has relays on from seed 40, and there holds only the outcome. Seed 90 is expected to fail on the bytes.
