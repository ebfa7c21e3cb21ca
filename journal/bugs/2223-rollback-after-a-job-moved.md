# 2223. Once a job had moved, the rollback of an unrelated schedule was `invalid`

**Found by** a model that tested the core.

**How it showed.** A restart of the job's switch was enough.

**Cause.** A rollback names every port, and so asked to disconnect the job's new circuit.

**Fix.** A rollback leaves reserved ports alone. It leaves out an earlier circuit on whose port a job has since been moved, and says so. It stays `invalid` if an earlier circuit would displace a job that came later.

The reference model had the old rule, and now has this one.

**Cost.** None.

**Tests.** `JobBesideTraffic.ARollbackLeavesAJobWhereItHasMoved`. `OtherEquipment.ARollbackLeavesOutAndNamesWhatNoLongerFits` has the rollback's part of bug 2104.
