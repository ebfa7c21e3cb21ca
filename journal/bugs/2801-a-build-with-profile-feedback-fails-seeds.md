# 2801. A build with profile feedback and link-time optimization fails some fault seeds (open)

**Found by** an attempt to [run more seeds](../seeds-beyond-ci.md). No released build uses those flags.

**What was tried.** The sanitizers do not see a read of memory that was never written, so seeds 1 to 32 ran under Valgrind, in the ordinary build. They include the four that failed.
It reported two things: padding that is written to a scratch file, and one comparison of a `std::optional` in the planner, where the compiler seems to read the value ahead of the flag. Neither explains another reply.

The failing build itself has not been made again, so the cause is still not known, and there is no test.
