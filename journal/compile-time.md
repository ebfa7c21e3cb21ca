# Halving the time to compile a file

## The problem

[The ordinary build](ci-queue.md) was the largest job of CI: 1,025 files, and 13,100 processor seconds on a loaded machine.
A file that only included `protocol/node.h` took several seconds, so most of that was the same headers, read again and again.

Processor time on a shared machine varies by a third. The memory that g++ allocates, by `-ftime-report`, does not vary, and follows the time closely:

| A file that | Parsing, MB | Deferred instantiation | Generating code |
|---|---|---|---|
| Includes only the libraries that `node.h` needs | 155 | 11 | 1 |
| Includes `message.h` | 338 | 32 | 2 |
| Includes `node.h` | 387 | 135 | 5 |
| Also sends one message | 388 | 136 | 129 |
| The same, with `Message`'s members out of line but for its converting constructor | 379 | 93 | 8 |
| The same, with that constructor out of line too | 379 | 41 | 4 |

So there were two costs. One was the variant of all messages. The other is parsing, which has no single cause: by clang's `-ftime-trace`, the structs
of `protocol` and `fabric` take 10 to 160 ms each, mostly to instantiate their members' `vector`, `optional` and `small_vector`.

## Options

Twenty sources were drawn at random, and each was compiled in the three ways side by side.

| Option | Evidence | Outcome |
|---|---|---|
| As it was | 108.7 processor seconds | |
| `Message` as a class over the variant, with every constructor and its destructor in one source | 87.1 s. Two fault seeds run 0.3% fewer instructions, by cachegrind | Chosen. Each kind of message needs a line in `message_kinds.cpp` |
| That, and precompiled sets of our own headers | 57.3 s. The seven sets take 54 s to make, and 1.2 GB | Chosen |
| Only the converting constructor inline | A constructor must be able to destroy its base, so it instantiates all thirty destructors: 52 MB more | Rejected |
| One precompiled header for each target | Not tried. It would hide missing includes, and rebuild sources that do not depend on it | Rejected |
| The same treatment for the variant of log entries | `controller.h` defers only 9 MB more than `node.h` | Not worth it |
| Huge pages for g++'s heap, as a third of its time is the kernel's | 8.0 s against 8.1 | Rejected |

A source gets a precompiled set only if it includes all of the set's headers anyway, which CMake works out in under a second. 880 sources get one.
What that can still hide is a header that lacks an include which the same source has elsewhere. The planner's sources get none, since they are also built as one unit.

## Wrong guesses

- **That precompiled headers do not help here.** Two earlier trials gained 16% and 2%, and held only the libraries. Those are 40% of the parsing, and none of the instantiation.
  g++ also redoes a precompiled header's deferred instantiations in every file, so `Message` had to come first: before it, an empty file still took 1.9 s.
- **That the out-of-line moves had cost 3 to 5% at run time.** Three pairs of timed runs said so, on a loaded machine. The count of instructions did not.

## What stands in the way

A source now takes 2.9 s on average. What is left is its own code and the headers outside the sets, of which `planner.h`, the runtime's and nlohmann-json's templates are the most used.
