# 2105. A step, pin or reservation for other equipment ended every leader

**Found by** a model that tested the core.

**How it showed.** After a restart with other cabling, a step was blocked for a fibre. One change of leader then made each elected replica exit, so nobody could take the cancel. A one-way reservation did the same after `duplex` was turned on.

**Cause.** A new leader checked that all that operators had asked for fits its equipment, and took a misfit for a wrong fabric file.

**Fix.** The check is gone. A pin that misfits is kept from the planner, and `status` lists it as blocked. A reservation loses the circuits that misfit, and is placed anew. A step was blocked already.

Removing the check alone was not enough. Every schedule and unpin was checked together with the pins, so one misfit made the cancel `invalid`, and two made each other's unpin so. Misfits are now left out of those checks.

A replica still refuses to lead a log of another size, as that is a wrong file, and growth cannot be undone.

**Cost.** An operator who changes the equipment by mistake loses the pinned circuits that misfit until the file is put back. Before, the cluster did not start.

**Tests.** The `OtherEquipment` tests.
