# 3220. A job's failover waited a second after other switches had stalled

**Found by** running the scripts that first showed bugs [2216](2216-a-dark-job-delayed-failovers.md) and [2302](2302-wait-ended-by-a-reboot.md), on a loaded machine. Each failed once, and passed when it was run again.

## The late failover

**How it showed.** One of a job's seven failovers took 1.32 s, and the others about 0.45.

**Cause.** A broken circuit gets two searches, a heartbeat apart, and then one each second. If the other switches were silent during both, the job stayed dark for that second, though they were back at once.
The first run left no log, so this is inferred. With the other switches frozen until 0.3 s after the kill, real processes took 1.34 to 1.43 s in three runs of three.

**Fix.** A job that found no room searches again as soon as any switch comes back. Hopeless searches still get only a tenth of the leader's time. The same three runs now take 0.43 to 0.46 s.

**Cost.** While some job has no room, one more search for each switch that comes back.

**Test.** `MovingJobs.AJobThatFoundNoSwitchMovesAsSoonAsOneAnswers`, seen to fail first. In simulations with random stalls, 5 of 650 failovers were late before, and none of 1,367 after.

**A false lead.** With six clusters and a compiler on three cores, the script failed 13 of 30 runs, but by one slow read each time, and not by this timer.
Its cluster was resumed by force and has half of its switches down, so each read first waits 400 ms for them ([243](243-half-the-switches-on-one-machine.md)). That wait is also the usual 0.45 s. So the script can still fail on a starved machine.

## The drops beside a waiting drain

**How it showed.** Some seconds after its switch had been frozen, a drain still waited, but 6% of the traffic of the last 10 s had been dropped.

**Cause.** No fault of the drain was found. An emulated host or switch that stalls drops traffic, with or without a drain, which is [761](761-an-overwhelmed-emulation.md). The first run left no log, and no run of mine reached 6% on real processes.

| Runs | With the drain and the freeze | With neither |
|---|---|---|
| Real processes, eight clusters on three busy cores | 12 of 18 dropped, up to 1.1% | 9 of 19 dropped, up to 3.2% |
| 98 simulations, each with the same random stalls of up to 0.9 s on both sides | Up to 11.1%, and never 0.2 points more | Up to 11.1% |

No simulation dropped once its stalls had ended, and the drained circuit always stayed. In 48 more real runs with the drain, 16 dropped over 1%, and at most 3.7%. In those, no sample from a second after the freeze showed a dark circuit.

**Wrong guesses.** I suspected a trial that began in the lull of a stalled feeder, but the simulations stall the feeder too. A first comparison on real processes seemed to blame the drain, as 11 of 18 runs dropped, against 2 of 18.
There the shorter runs without it started their next clusters just as the others ended. With equal lengths and random starts the gap all but closed.

**Fix, cost and test.** None for this half.
