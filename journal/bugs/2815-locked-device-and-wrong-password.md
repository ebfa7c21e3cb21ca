# 2815. A locked device kept a new agent out, and a wrong password was tried twice a second

**Found by** reading bugs 432 and 541.

## The password

**Cause.** A failed login was recognised by its code, or by unlike calls failing in the same words. A server that did neither was taken to be locked.

**Fix.** A server that has refused a reading and more Sets than one claim has, and has granted nothing since, is tried less and less often, whatever its words. A lock lets the reading through.

**Cost.** A locked device that also fails its Gets, with another code than UNIMPLEMENTED, may be claimed up to five minutes after the lock ends.

**Test.** `DeviceLoginTest.SoIsOneThatEachKindOfCallRefusesInWordsOfItsOwn`, seen to fail first.

## The lock

An agent now notes in its memo when every Set has been answered, and takes that back before it sends one. The memo's file lock shows whether its writer has ended. A successor that finds both has nobody to shut out,
just as after an orderly stop, which `spec/device.pml` covers. It still waits `timeout_ms`. That costs a write to memory each second, and one before the first move after it.
The test is `ALockKeepsOutNoAgentWhosePredecessorWasKilledWithEverySetAnswered`, which never got its contact without the fix.

Otherwise no fix keeps promise 1. Only a Set can give the device a higher election id, and a lock refuses every Set. A predecessor that did not stop in good order may be only paused, so its Set can be the first to land when the lock ends,
and darken a circuit that the new agent has confirmed. So the new agent waits, traffic takes other paths, and `status` says why. `ALockKeepsOutAnAgentWhosePredecessorMayStillRun` holds that.

That holds only for a device that looks at its lock before a Set's id. SONiC does not, and [3183](3183-a-lock-hid-a-rival.md) lets any agent claim such a device under its lock.
For the others, knowing that the predecessor's process has ended is not enough: the kernel, or a proxy, goes on sending its unanswered Set.
