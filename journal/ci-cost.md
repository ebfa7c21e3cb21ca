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
