# Using the time that CI left idle

## The problem

With [one queue](ci-queue.md), a cold `.ci/run` took 41 minutes on 32 cores, against a target of 25. [Compiling](compile-time.md) was the largest part.
Three more things stood out: two jobs ended with one thread running for ten minutes or more, the live jobs left the machine mostly idle for 9.5 minutes, and a fresh clone reused little.
No check was to be dropped.

## One unit of lint took ten minutes

A debugger found clang-tidy in `performance-unnecessary-value-param` each time. Run with `--system-headers`, that check had 22 to 57 findings in the libraries for a single source, each once for every instantiation:
the iterators of `deque` and `small_vector` have copy constructors, and every algorithm takes them by value. For each finding the check searches the whole unit, to decide whether to offer a fix. Only then is the finding discarded.

| Option | Evidence | Outcome |
|---|---|---|
| Allow types whose names end in `iterator` | The check takes 12 s on `src/experiment/fast`. On a unit of `tests/sim` it fell from 32 s to 20, where gMock's matchers remain | Chosen. Our own code may now pass an iterator by value too |
| Smaller units | Tried before: 20 files still took ten minutes | Rejected |
| Drop the check | | Rejected |

The other checks take 55 s on that unit, and none of them over 7 s.

## The debug check's link

That link used `-flto`, only so that g++ would compare the declarations of the whole program. The comparison takes 20 s. Code generation then came down to one partition of 2.3 GB, which was still running when it was stopped after three minutes.

The objects now hold both machine code and g++'s intermediate form. The program is linked from the first in 10 s. A partial link of the second, with `-r -flinker-output=rel`, makes the comparison in 50 s, and generates no code.
On two files with a clashing type and a clashing variable, both ways give the same three errors.

## Live jobs beside other work

| Option | Evidence | Outcome |
|---|---|---|
| Jobs that only compute run beneath the live jobs of two cores, as `SCHED_IDLE` | Those live files use under a fifth of their cores, and all passed beside compilers at a load of 60 to 140 | Chosen |
| Beneath the wide live jobs too | Those use up to six of their eight cores, and the manual's pages failed on a loaded machine. It would save three minutes at most | Rejected |
| Builds and mutants beneath them too | They write gigabytes, and a replica's sync would wait behind that | Rejected |
| `SCHED_IDLE` alone | Linux shares time between sessions first, and clusters start sessions of their own. So the job also lowers the weight of its session | Not enough |

The price is that lint and the seeds now report late in a run. `scripts/lint` is the quicker way to its findings.

## A fresh clone

ccache missed because a unit names its sources by whole paths, which also reach the object through `__FILE__`. The queue now sets ccache's base folder, and maps that prefix away.
In a second checkout, five of five ordinary compilations hit, precompiled headers among them, and so did a sanitized unit.

clang-tidy's passes are remembered by the content of every file that a unit reads, as `g++ -M` lists them. Preprocessed text would not do as the key, since it lacks `NOLINT` comments and the uses of macros.

## What was and was not timed

The debug check took 226 s and 910 processor seconds on eight compilers at a load of 40, against 1,001 s and 1,300 before. A remembered unit of lint takes 0.6 s.
The whole of `.ci/run` was not timed with these changes. Their sum suggests about 20 minutes for all but the wide live jobs, and 5 for those.
The wide ones are next: `test_history.py` alone takes 193 s, and only four run at a time. In a warm run, the 294 s of `test_fast_engine.py` hold up the first live job.
