# Only a killed agent's moving ports wait

**Problem.** A Set that is past the check of its election id may land for `timeout_ms`, even after its agent has died. So the next agent waited 5 s before it used a device at all, and a restart of every process stopped retargeting for 5.3 s.
The aim was 2 s, of which the old leases take one.

## Which ports?

| Option | Verdict |
|---|---|
| Ask the log | It has the committed moves, but not the prepared ones, the retries, or the fibres that the agent chose |
| Write them to the agent's memo before each Set | A system call and some formatting for each of 8,000 Sets a second. Not built |
| **Mark them in a mapped part of that file** | A store for each port. The kernel keeps it however the process ends |

An agent marks each input of a Set, and the outputs that it takes or gives up, before it sends it. It clears the marks when no Set can land and no port rests. The memo says whose marks they are, and only while that boot is in contact.
They count for the same successor as a clean stop does: the next that the log admits, in the same generation, on a device that nobody else has claimed. They also need the predecessor to have ended, and the ports to have the same names.
In every other case, such as a reboot, the whole wait remains. The marks replace the older note that an agent was idle, which still cost the wait.

## How do they wait?

They count as failed, so the planner goes around them with no new message. After `timeout_ms` and the same last Set that ends a whole wait, the configuration is read, and each is taken as a new contact would take it.
Ending the contact at that point would have been simpler, but darkens every circuit.

Two cases needed care, both for a ToR that still holds an earlier boot's lease. A notification can overtake a Set's answer, so a marked circuit may have been granted.

- Leaving such a circuit out of the device's contents would make its other half look left over, and be disconnected at once. So it is listed, and only its ports count as failed.
- A port that works again is normally moved again. If `timeout_ms` is shorter than a lease, that would darken it. So a circuit that has been lit throughout is reported with no move.

`spec/device.pml` came first, with a second input whose Set takes this port's output. It holds, in 1.3 million states. It fails if a mark comes after its Set, if outputs are not marked,
if a failed Set or a resting port loses its marks, or if the ports are read again at once. The model at first left out the killed boot's leases, and the second case above was wrong in the code: [4621](bugs/4621-a-thawed-circuit-was-moved-again.md).
It now has them, and fails if a port that thaws is set twice, or is moved though it was lit throughout. The first case needs two devices, and is still outside it.

## Results

128 ToRs on 8 duplex spines of 4 devices, with two-way `drift`. Every switch, replica, collector and host was killed, and started 200 ms later. The devices kept running. The machine had a load of 30 to 45.

| | Until each spine had lit a circuit for a new need |
|---|---|
| Before | 5.30 to 5.32 s |
| Now, three seeds | 1.06 to 1.07 s |

At 256 ToRs, on devices that take one command at a time and so always have a Set under way, six agents were each killed twice within 2.5 s. No packet met a dark link in three runs.
With 16 of 64 devices losing power for a second under `drift`, none did in two. Neither was run at full size.

**Two mistakes.** The first timing still showed 5.3 s, though the tests passed: an agent's very first boot found no memo, took that for one that another process had open, and kept no marks. The tests had all restarted it once before.
And at first an agent cleared no mark while it had inherited some, so a second kill within the wait left 6,400 ports waiting. The two kinds now have their own bits, and the same trace leaves 750.
