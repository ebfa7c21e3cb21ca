# 3183. An agent that had lost contact used a rival's device while it was locked (partly fixed)

**Found by** a model that tested the fix of [3174](3174-idle-mark-outlives-a-claim.md).

**How it showed.** An idle agent's connection was cut, another client claimed the device, and its configuration was locked. Back in contact, the agent lit both circuits, and `status` was healthy.

**Cause.** An agent does without a claim under a lock if it has nobody to shut out. It went on believing that after a time in which it could not have seen a rival.

**Fix.** A contact that breaks ends that belief until a claim is taken, and a stop meanwhile leaves no mark for the successor.

Alone, that would cost every locked device its circuits after any broken connection. But SONiC's server notes a Set's election id before it looks at anything else, so a claim that it refuses has still worked.
The agent now tests for that with two Sets that change nothing: if the id just below its own is denied, and its own is not, the device's highest id is its own. It then waits out `timeout_ms` as after any claim. `spec/device.pml` is unchanged, as this is its claim that succeeds.
On such a device a lock keeps no agent out, which also mends [2815](2815-locked-device-and-wrong-password.md) there. The emulated device behaves so with the habit `id-first`, which `sonic` includes.

**Cost.** A device that looks at its lock first carries nothing from a broken contact until the lock ends. The successor of an agent that was stopped without contact waits `timeout_ms`.

**Tests.** `AnAgentThatLostContactTakesALockedDeviceOnlyIfItCanTellThatNoRivalHasIt` and `ALockKeepsOutOnlyTheEarlierAgentIfTheDeviceChecksIdsFirst`, both seen to fail first. The finder's case was rerun.

**Wrong guess.** I first counted a failed attempt as a broken contact. That kept out the successor of an idle agent, whose first attempts come too early.

**Still open.** On a device that looks at its lock first, a rival that comes between two boots of an agent is unseen until the lock ends. The device answers just as it would with no rival, so the only cure is to undo [432](432-a-locked-configuration-stopped-lit-circuits.md) and stop the circuits at every restart under a lock.
Promise 1 assumes that there is no rival. `ALockHidesNoRivalThatCameDuringAnOrderlyRestart` is expected to fail.
