# Room for rerouting

Hosts routed around a static or rotor part, or a ToR, as soon as its drain committed. Nothing asked for room: [2311](bugs/2311-needed-rotor-drained.md) and 3014.

The log now holds such a drain as *awaited*, *on trial* or neither. The hosts' orders leave out those that are awaited, so no host or spine had to change. The planner counts the part as gone from the start, and lights what the traffic will need.

| By the best guess of the peaks, without the part | The drain |
|---|---|
| Twice the traffic that has no circuit fits, or the part was dead already | Goes at once |
| It fits | Is tried for 750 ms of each sender's peak |
| It does not fit with the part either, and is not steady, or hardly worse | Is tried too, for up to five seconds |
| Otherwise | Waits |

A trial ends at the first new drop. The next comes only once the load has fallen, or if the fabric drops anyway, and after a pause that doubles from five seconds.

## What was not chosen, or failed

- **The restart's cautious estimate.** It wants room several times over beside any drained part, and here every case has one. This was judged by reading, and not run.
- **Keeping the wait in the leader's memory.** A new leader would give the hosts back a spine that had been called safe and switched off.
- **A trial of 250 ms.** It passed within one burst. Each later burst then dropped for 40 ms, until its circuits were lit.
- **Trying every drain of an overloaded fabric.** Dry runs see no drops, so they called those done, while the real ones failed their trials.

## Cost

One more commit for each such drain, and two if it is tried. A failed trial drops traffic until the hosts have the part back. A drain under overload now needs `--force`, or `force = true` in a faults file.
A restore brings back a backup's drains with no such wait.
