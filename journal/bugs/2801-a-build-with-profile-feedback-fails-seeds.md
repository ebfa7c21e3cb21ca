# 2801. A build with profile feedback and link-time optimization fails some fault seeds (the compiler's fault)

**Found by** an attempt to [run more seeds](../seeds-beyond-ci.md). No released build uses those flags.

**How it showed.** Built again from 0.7.0 with g++ 12.2 and `-fprofile-use -flto`, seeds 3, 13, 19 and more waited for ever for the switches to light a wiring. Seed 3's narration was the same as that of the passing build, line for line, so the cluster had done nothing else.

**Cause.** The compiler drops a store. The test's `lit_circuits()` calls `Survey::answer(node_of(spine))`, which passes its parameter to `std::map::find`.
The machine code hands `find` the address of a stack slot that the function never writes, and `find` reads the key from it. In a debugger the key was 0 for spines 4 and 5, so no switch's answer was found.
`NodeId` has two plain members and a defaulted comparison, and no cast, union or dead object is involved. So the source has no undefined behaviour here.

**Wrong guesses.** A read of unwritten memory in our code: Valgrind found none that mattered in seeds 1 to 32 of the ordinary build. The merging of identical functions: the seeds still fail with that pass off at link time.
With the analysis of what functions read and write turned off at link time, the program could not even read its fabric file.

**Fix.** None is ours to make. CONTRIBUTING.md says to keep those flags from this compiler.

**Test.** None for that build, which takes over 20 minutes. `scripts/check-debug-build` compares the released flags with an unoptimised build.
