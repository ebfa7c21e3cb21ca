# A slow device

**Problem.** A device that took 150 ms in place of 10 left `status` healthy. The driver learns each device's pace so as not to call it silent, and so it hid one that was always slow.

| Question | Choice | Why not otherwise |
|---|---|---|
| Where is a move timed? | In the agent's view of a device, from the batch to the report of light | The driver's pace leaves out the dark time, and emulated optics have none |
| Every move? | One at a time | A time for each port would grow an entry from 16 bytes to 24, in the table that a burst reads most. One at a time still gives up to 100 a second |
| When is it slow? | When each of the last eight took three times too long, and `stuck_after_ms` more than it should | An agent that is behind in a burst sees medians of 30 ms from sound devices, so a mean or a median would blame them all. The second limit is for optics that are quicker than the messages |
| A mirror that turned ahead | Counts from no earlier than one dark time before it was opened | A slow commit would pass for a slow device |
| An agent that polls late | Counts only up to the time for which the driver asked | A starved agent would blame its emulated optics |
| When does it end? | With one prompt move, a loss of contact, or a minute with no timed move | The planner keeps off a slow spine, so there may be no prompt move to clear it. The eight times stay, so one more slow move brings the verdict back, and the alert looks back five minutes |

The switch tells the leader in its status, and the planner then uses that spine last, as it does one that keeps stalling.

**Costs and limits.** One slow device in sixteen puts its whole spine last, though three quarters of that spine's links avoid it. A device that is slow for only some moves is not named, though its metric shows the median.
Plans have since learned to [go by the measured time](slow-optics.md#which-optics-are-slow). A server that only samples its state counts as slow unless the fabric file allows for that.
Whether bursts at full size over gNMI ever give eight slow moves in a row has not been run.

**Tests.** `tests/switch/move_timer_test.cpp`, and `test_a_slow_device_is_named_used_last_and_can_be_replaced`, which follows the manual's steps but for the restart.
