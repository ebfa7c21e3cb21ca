# 287. A comment that listed the columns was taken for the header

**Found by** a model that tested the rehearsal commands, as a lead.

**How it showed.** The true header below it was then refused as a row.

**Cause.** The first line that named the columns won. Some programs do write their header as a comment.

**Fix.** Such a comment gives way to a header that follows it.

**Cost.** None.

**Test.** `test_a_comment_is_the_header_only_if_there_is_no_other` in `tests/e2e/test_true_verdicts.py`.
