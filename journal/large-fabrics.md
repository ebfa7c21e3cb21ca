# The cliff at 16,384 ToRs

Four bugs: [5041](bugs/5041-urgent-reports-filled-the-leader-of-a-large-fabric.md), [5042](bugs/5042-a-long-burst-was-taken-from-the-placer.md), [5043](bugs/5043-one-look-at-the-links-stopped-the-planner.md) and [5044](bugs/5044-needs-waited-for-a-whole-round-of-the-ledger.md).
