# 125. The live page disagreed with `status`

**Found by** a model that tried the pages in a browser.

## How it showed

It kept an amber note after `fabric apply`. A drained spine was "settled", and red once off. A revoked token was another cluster's. More was delivered than accepted, and an applied epoch stood above the committed one.
The charts' text said "no values", and signing in lost the focus.

## Cause

A replica compared the leader's settings with the file that it had read at its start. The table did not look at `drained`. Counters begin again with their process, and a switch can answer later than the leader.
The text was set only when a chart was first drawn.

## Fix

A replica's answer leaves that comparison out, as `replicas` already shows the settings in use. The table says "draining" or "drained". Accepted bytes are "at least" those seen later, and an epoch that a switch has applied
counts as committed unless schedules are refused. The text follows each redraw, and the focus goes to the headline.

## Cost

None.

## Test

`test_it_agrees_with_status_on_settings_and_drains` and `test_its_figures_do_not_contradict_each_other`, in a browser.
