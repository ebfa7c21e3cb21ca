# 120. A run gave up on moving bytes, forgot a drain, and warned falsely

**Found by** a model that tested the rehearsal commands, and one that tested the paths.

## How it showed

Bytes on a long static route made a run report promise 5 broken. A drain that took 12 s was "not done". With `message_us = 300` a run waited 12 s and said that the fabric had not drained. A schedule with no changes
was said to be committed late.

## Cause

Only bytes that entered or left the fabric counted as movement. A drain was asked for once, with a timeout. The feeder reminded its host every 20 ms, and wanted an answer to the latest reminder, so a host that was
slower than that always owed one. The leader sent no `committed` if the steps changed no circuit.

## Fix

A hop counts as movement. A drain is asked for again until it ends. A reminder needs no answer of its own. The leader always says `committed`.

## What went wrong on the way

I first took the false warning for a mix-up between the two warnings at a run's end. That was real, and is mended, but the warning stayed: the fabric was empty, and the feeder was not finished.

Mending the warnings then broke a replay of a recording. I asked whether the schedule was over in every round, and no longer only once the fabric had drained, so a recorded stage of the last
moments counted as outlasting the traffic, and the replay ran 20 ms longer. A model that was moving notices into the log noticed it.

## Cost

None.

## Test

`WaitsForBytesThatAreOnlyMakingHops`, `test_a_drain_is_watched_for_as_long_as_it_takes`, `test_slow_processes_draw_no_warning_of_bytes_left` and `test_a_schedule_that_changes_nothing_is_not_called_late`.
