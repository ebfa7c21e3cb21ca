# 90. Text after a gzip schedule was ignored

**Found by** a model that tested access and files.

**How it showed.** A step was appended to `plan.jsonl.gz` with `>>`. `schedule check` passed the file, and `apply` ended `done` without the step.

**Cause.** zlib's `gzread` takes whatever follows the last member for the end of the file, and has no way to say so.

**Fix.** The reader calls `inflate` itself, and refuses anything after a member but another member, zeros or line ends. Traces, notices and HTTP bodies share that reader. zstd already refused such a tail.

**Cost.** None.

**Test.** `RefusesTextThatFollowsCompressedData` in `tests/trace/text_test.cpp`.
