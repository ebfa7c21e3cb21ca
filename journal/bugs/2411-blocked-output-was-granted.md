# 2411. A circuit to a blocked output was granted

**Found by** a model that tested the connectors.

**How it showed.** 85,518 frames went to an output that the device called blocked, and `status` was healthy.

**Cause.** The agent read only the input. The emulated device called every output blocked, so no test could tell. In SONiC's model each port has its own override, peer and status.

**Fix.** A circuit is lit, or adopted, only while its output is tuned too, and names no other input. A block on an output is lifted by the move that needs it. An output that stays dark counts as failed. The emulated device follows the model.

Some other models show light only on inputs, and a strict rule would have refused them. There, outputs count from when any has been tuned.

**Cost.** The emulated device sends twice the rows. In another model, a dark output goes unseen until some output has been lit, unless its block is in the configuration.

**Test.** The `SessionWithOutputs` tests, and `DriverAndDevice.AnOutputThatSomeoneBlocksStopsItsCircuitAndIsOpenedByTheNextMove`.
