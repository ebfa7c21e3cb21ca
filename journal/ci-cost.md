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
