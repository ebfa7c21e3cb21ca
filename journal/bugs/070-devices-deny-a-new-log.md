# 70. Devices denied the agents of a restored cluster

**Found by** a model that tried the faults in other projects' public bug reports.

**How it showed.** After every disk was lost, `restore` never ended. The devices refused each Set, and `status` named no cause.

**Cause.** An election id ranked by the epoch that admitted the agent, and a new log counts epochs from 1.

**Fix.** A log that replaces a lost one now begins with a forced resume, and so in a later generation. The id ranks by the generation of the admission first.
It must be the admission's, and not that of the highest token heard: a replaced agent hears new tokens too, and would outrank its successor. The token has
left the id, as it decided nothing. The top bit is set, to outrank the ids of 0.5.0.

If the switches' own folders are lost as well, and the cluster had been forced before, the new generation may be too low. gNMI has no way to read the highest id,
and an agent that raised its id until it won would defeat the fence. So `status` now gives the reason for every lost contact, and for this one the remedy.

**Cost.** After going back to 0.5.0, the gNMI servers must be restarted.

**Tests.** `DriverAndDevice.AnAgentOfALaterGenerationOutranksAnyEpoch`.
