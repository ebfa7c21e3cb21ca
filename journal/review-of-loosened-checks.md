# A review of the checks that were loosened

Some checks excused more than their reasons called for, and others had changed with no second reader. A model that wrote none of them read them.

## Excuses that now have a bound

| Check | It excused | Now |
|---|---|---|
| `rollouts_inherited` | As long as the recorder waited, 90 s | `rollouts_inherited_soon` allows 5 s, besides steps that were left and changes shown as blocked |
| `optics_follow` | A bad port for ever | Until its doubled wait is over |
| `drops_have_cause` | Any drops beside a bad port | Its share of what its circuits can have carried |
| `bytes_balance` | Any number of pairs with no path | Those that the missing rotors join |
| `reservations_kept` | Any higher priority on the same pair | `priorities_end_no_more` wants that pair short of spines |
| The simulation's time to converge (`333ce148`) | Up to 5 s while any change lacked a fibre | At most a second of that without a stage, which is how long a change takes to count as blocked |

The two new checks are timed, as a switch that is starved for a quarter of a second rightly breaks either. So CI shows only that they can fail. A first version of the former left out the schedule's own steps, and failed a sound run.

## Read and left as they are

Of the changes to tests from `72483b66` to `17e0d767`, those were read that remove or alter an assertion, a time, a rate or an expected failure.

| Change | Verdict |
|---|---|
| `test_stalls.py` tries up to five moments | Sound. Each try must keep every bound, and only the proof that a need met the stall may take several |
| `known_traffic_test.cpp` allows a second export in a sixth of the seeds, not a twentieth | A real cost, for bytes that must now be exact and not within 2% |
| `test_failures_of_scale.py` compares stale circuits by a ratio | Sound. Another test still wants none by default |
| `duty_cycle_test.cpp` takes four turns, not three | A change of workload, which no promise rests on |
| `test_fast_engine.py`, `test_notices.py` | Loosened, and known as bugs 582 and 345 |
| `go_back_to` in `request_model.cpp` | It matches the manual and the leader. It has no dead switches, so the rule for a former circuit that cannot light is not modelled. Its jobs have one pair, so none is rearranged |
| The relay seeds of `RandomDryRuns` | Too loose: they held only the outcome. They now hold all that the others do |
