# Settings that processes must share

## The problem

The manual said that any fixed key changes by an edit and `cluster restart`. A model that tested this found three edits that broke it: bugs 3020, 3027 and 3033.
Each process judges its peers by its own copy of the fabric file, and a rolling restart of 4,096 hosts leaves two copies in use for over an hour.

## Options

Only the last was built, so there are no figures to compare.

| Option | Verdict |
|---|---|
| Each peer announces its pace, and is judged by that | The only one that drops nothing. But the three times are read in over a hundred places, in every role, and it does nothing for `duplex` or the wiring |
| Restart hosts first when times get shorter | The new hosts then take the old switches for dead |
| Cap the heartbeat | Large clusters raise `quiet_after_ms` just to send fewer packets |
| Always restart all at once after such an edit | It would drop traffic that the command promises to keep |
| The same, but under traffic only with `--force` | Chosen. It is already the rule for a switch whose traffic does not fit elsewhere |

## The design

Every process reports its `JointSettings`, and one function, `clashing_keys`, says whether two sets can work together. `cluster restart` compares the running processes with the file,
and `status` compares them with the leader. The rule is not symmetric, as controllers restart first: turning `duplex` on, or lengthening the report period, still rolls.

Real ToRs do not count what they deliver, so a cluster of them is never taken for idle.
