# 4580. A cached precompiled header broke the build of a fresh clone

**How it showed.** CI passed the build in one clone. In the next, with the same compiler cache, every struct of `protocol/record.h` was defined twice.

**Cause.** Only a comment of that header had changed. ccache compares preprocessed text, so it returned the header that was precompiled before the edit.
g++ knows the files of a precompiled header by their whole content, so `#pragma once` took the edited one for another file.

**Fix.** Precompiled headers are built without ccache. Each is then new in a fresh clone, so the sources that use it probably miss the cache too.

**Wrong guesses.** I first blamed the files' times, which g++ does not use here. The next two tests passed without the fix because they kept their build folder. There ccache also hashes the old precompiled header, and so always misses.

**Test.** `test_a_header_whose_comment_changed_still_builds`, which failed without the fix.
