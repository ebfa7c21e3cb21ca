# What CI costs

## The problem

`.ci/run` took 18 minutes on 32 cores. With a cold cache it was estimated at five hours of processor time, which is
hours of waiting on two cores. Each step also ran alone, so most cores idled through its last few files.

Headers were the cost. A source of 38 lines took 5.7 s to compile and 15 s to lint, and clang-tidy's profile was flat:
every check walks all of the standard library, nlohmann-json and the message variant, once for each of 340 sources.

## Options

| Option | Evidence | Outcome |
|---|---|---|
| One unit for each folder | clang-tidy: about 3,700 s, from a sample of 12 sources, against 930 s for the whole tree | Chosen for lint, both sanitizers and the debug check |
| The same for the ordinary build | Not tried. It would make a one-line edit cost a folder, and the mutants replace one object of a library | Rejected |
| Precompiled headers | Not tried. clang-tidy with two checks still took a third of its full time, so parsing is at most that | Rejected |
| Live tests side by side | Not tried. They take five minutes on about one core, and their timing assumes no rivals | Rejected |
| Four lanes for all other checks | | Chosen |

## What a unit for each folder would have lost

- `misc-unused-using-decls` and `misc-unused-alias-decls` look only at the file that they are given. Lint runs them
  again on each source that has such a declaration.
- So does the warning for an unused constant, which only clang gave. The ordinary build now asks g++ for it.
- `-Wshadow` reports names from other files of the unit. It is off there, and on in the ordinary build.

The price is that private names must be unique in a folder. Seven clashed, besides the name by which each command
registers itself. The change also showed that `live` used `client` without linking it.

## Result

Processor seconds, user and system, with no compiler cache, on a 32-core machine that was busy with other work:

| Step | Seconds |
|---|---|
| Ordinary build, with tests | 1,415 |
| Address and undefined-behaviour sanitizers, without live tests | 1,302 |
| Lint | 1,243 |
| Thread sanitizer, without live tests | 898 |
| Debug check | 278 |
| Mutants | 158 |
| 5,000 fault seeds | 141 |
| Spin | 50 |
| All four lanes | 5,485 |

## The cost in 0.4.0

Processor seconds again, on the same machine at a load of 50 to 120, which inflates them. The builds' figures are
somewhat low: a compiler cache helped, and one or two units of each unity build stopped at an error.

| Step | Seconds |
|---|---|
| Lint | 2,360 |
| Address and undefined-behaviour sanitizers: build, and tests that are not live | 2,140 and 640 |
| Thread sanitizer: the same | 1,010 and 1,630 |
| Ordinary build, with tests | 1,700 |
| Debug check | 400 |
| Mutants | 390 |
| 5,000 fault seeds | 330 |
| Spin | 270 |
| End-to-end files that only rehearse | 110 |
| All four lanes | about 11,000 |

That is about six minutes of 32 cores. The live tests cost little processor time but run one at a time, for about eleven
minutes, so they are where a saving counts. Eight end-to-end files only rehearse, and moved into a lane, which took 76 s
off that queue. The fuzz targets are more than half of the thread sanitizer's test time. They stayed, since removing
them would save half a minute of the whole.

Checking only what one has touched missed a whole class of errors. Two types with one name in different folders met in
the unit of `src/cli`, and Asio's fences broke only the thread sanitizer's build. The ordinary build shows neither.

## From 29.5 minutes toward 15

In 0.5.0 the lanes took about 11 minutes, and the live tests about 15 more, one after another.

| Option | Evidence | Outcome |
|---|---|---|
| Live tests side by side, each with 8 cores and a network namespace | All of them, with the unit tests and the thread sanitizer's live part, took 4:20 and passed, while other work kept the machine at a load of 45 to 60 | Chosen: `scripts/apart` |
| The same without namespaces, as pytest-xdist would | Not tried. A killed node's port is free until it restarts, and another cluster could take it | Rejected |
| Fewer cores each, and more at once | `test_history.py` alone takes 2:40, so five at once would save under a minute | Rejected |
| Live tests beside the compilers | Not tried. Cores can be kept apart, but not the disk, and a slow sync causes an election | Rejected |
| Their folders in memory | Not tried. A sync would then test nothing | Rejected |
| A precompiled header of the standard library, fmt, Boost's containers, cereal and nlohmann-json | 12 sources took 55.5 s with it and 65.9 s without. That is about 15 s of 32 cores for the ordinary build, and it would hide missing includes | Rejected |
| Unequal lanes | See below. Not timed by itself | Chosen |

The objection to live tests side by side had been that their timing assumes no rivals. Cores of their own meet it, and
every test has to pass on 2 cores anyway.

The first trial of the precompiled header came out a third slower. g++ had refused it, for a macro that differed, and had parsed
all of its headers for each source. Only `-Winvalid-pch` says so.

Each lane had a quarter of the cores. So the ordinary build, of about 3,000 processor seconds, took six minutes on eight of them, and four
more steps followed it while other lanes' cores could stand idle. It now gets every core. The sanitizers' builds and lint get a third
each as well, at a lower priority, so they fill whatever it leaves. Tests keep the normal priority. No single unit is the limit: under
the thread sanitizer the program's longest, `src/cli`, takes 59 s.

On 2 cores of that loaded machine, the unit tests and 38 of 40 end-to-end files passed. Both failures led to bugs in the product.
`force-resume` refused a replica that had only just died. And a replica that could not see another's data folder deleted that one's
note in `/dev/shm`. A demo in a chroot that shared `/dev` with the tests most likely did so.

A fresh clone builds on a minimal Debian 12 root in 1,900 processor seconds, which is 16 minutes of 2 cores.
