# 3145. Two mistaken requests were carried out

**Found by** a model that tested the clients.

**How it showed.** `drain --device 0 --last-tor 3` drained the whole device. And `curl -d` strips line breaks, so a fabric file that began with a comment became one comment, which reset the planner's settings.

**Cause.** The check of a device's other options left out `last_tor`. A body with no keys is a valid fabric file.

**Fix.** Both are refused. For the second, that is a body with no line break and an `=` after a `#`, so a comment further on is caught too.

**Cost.** A one-line body whose comment has an `=` needs a final line break.

**Test.** `test_mistakes_are_named_and_change_nothing`. The first case was seen to fail first; the second only in the tester's script.
