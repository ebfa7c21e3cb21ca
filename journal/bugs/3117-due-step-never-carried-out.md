# 3117. A step that was due was never carried out (open)

**Found by** the fault simulation, in one of 2,000 seeds. Later changes shifted that seed, so it has no test.

**How it showed.** A step waited across an election. The new leader then gave one of its ports to another link, and the step's circuit was never made.

**Likely cause,** by reading. That link was a job's, which had to move. `Targets::set_pins` turns a waiting target that a new pin crosses into a disconnect, and nothing offers it again. No fix has been tried.
