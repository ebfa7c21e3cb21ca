# What the manual leaves out

## The problem

The manual had 28,500 words by `wc -w`, against an aim of 20,000, and readers new to the project could not follow it. Earlier
rounds had shortened it by squeezing sentences and packing rules into table cells, which made it harder still. Several pages
linked to the journal or to `bench/`, which the package does not install.

## Options

| Option | Evidence | Outcome |
|---|---|---|
| Squeeze again | "A cluster grows to at most twice its fewest voters" came from that | Rejected |
| Generate the reference tables from `--help`, `/metrics` and `fabric show` | Tests require every status field and metric to be in the manual, and those tables are what users search | Rejected |
| Leave out what changes nothing that a user does, and write the rest as whole sentences | | Chosen |

The test for each rule was whether a user would act differently for knowing it. The margins of each ranking step, the
planner's hold-down times and the cases of an import's clock check all failed it. [rules-in-detail.md](rules-in-detail.md) keeps them,
in 5,400 words, so over half of the saving is text that moved.

To see that nothing a user types or reads was lost, every word in code font in 0.4.0's manual was looked up in the new one. What
is missing is retired keys and metrics, which the changelog names, and names of source files, tests and wire messages.

## Result

19,500 words, of which the internals are 3,100. The figures left the task pages for `performance.md` and `gains.md`. A test now refuses a link
out of the installed files. The examples of three more pages run as tests.

One figure was dropped as out of date: with 0.4.0, `drift` on 512 ToRs with pairs drawn from ProjecToR's weights (Microsoft's
measurements, published by Simon Kassing, Asaf Valadarsky and Ankit Singla in ndal-eth/netbench) carried the same load with the
demand-aware spines as without.

## The last 200 words

A further reading of twelve pages found no sentence that was said twice. So the three experiments that turn a default off went from the page on rehearsal to
`docs/internals`: they explain the design, and are no operator's task. That moves about 290 words out of the user's pages, and shortens nothing.

## Following the tasks as written

A model that had not read the source typed the manual's commands, on one machine, with 16 to 64 emulated ToRs. It ran:

- The README's first session, and all of `buying.md` but the import.
- Schedules, rollbacks, reservations, credentials, backups, a clone, adding and removing a replica, and a spare's takeover from a frozen voter.
- The API's example, `demand`, `explain` and `cluster prometheus`, and `switches.md` with the emulated device.
- Recovery from two empty data folders, from three with a halt and a restore, from other credentials, and from a spine that is cut off.

It did not try a power cut, a hung disk, lost switches, several machines, the live page, Prometheus itself or a real device. Every output that the
pages show matched, in the steps that it ran. These stopped it:

| What stopped it | The truth | Change |
|---|---|---|
| "An edited token file needs no --check" | Plain `status` exits 1 on that one trouble | Moved to the trouble's row |
| A request printed "refused", and exited 2, not 1 | `invalid` requests print that word too | The table of outcomes says so |
| `/metrics` asked for a token | It needs one, like the API | Said where `/metrics` is first named |
| A second `restore` of one backup was `invalid` | The first restore is a request that the backup lacks | Given as an example |
| With 4 demand-aware spines and a pin, the pin's own pair could reserve only 3 circuits | A job never takes a pinned circuit. A pin may join a circuit that a job has already, and the job keeps it | A new row in `reservations.md` |
| `replica add` of a spare that was not started said, after 30 s, that "the switches do not all hold it yet" | The wait was for the controller | Step 2 says that it starts the process. The message is unchanged |
| `status` with a revoked token said "NOT healthy", and that every controller was missing | The cluster was healthy. The last line names the token | None |
| `/usr/share/heliostat/alerts.yml` was missing | Only an installation has it, as `install.md` says | None |

The texts on `clashing_settings`, `busy_breaks`, dark outputs, a drained ToR that has lost its agent, and bugs 3060, 3198 and 3283 were known to be unclear.
The first now shows real output. The others were rewritten from the source, the bugs' files or the surrounding text, and their cases were not run.
