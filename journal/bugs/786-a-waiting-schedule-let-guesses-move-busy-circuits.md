# 786. A waiting schedule let guesses move busy circuits

**How it showed.** In a recorded history, one stage gave a false notice two circuits, and moved a busy pair's only one. Pins were being refused 0.1 s earlier, as a schedule was running.

**Cause.** Before each stage, the planner gives a busy pair back a lit circuit whose port has ended up with a guess. So as not to undo an operator's disconnection, that was off in the whole fabric while any change of an operator was left.
That history does not show whether a change was left at that instant. A second one does: a schedule's last change was staged 4 ms after the move.

**Fix.** Only the spines on which this stage carries such a change are skipped. `Guess.NeverDarkensABusyPairWhileAScheduleWaits` fails on 8 of its 100 seeds without that, and on none with it.
