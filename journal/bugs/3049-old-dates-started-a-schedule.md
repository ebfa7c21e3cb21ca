# 3049. A new leader started a schedule early by dates that it had heard at boot

**Found by** a model that tested the core.

**How it showed.** Five voters started with a wrong date, which was put right. The next leader then started a schedule five minutes early.

**Cause.** The fix of bug 2121 kept each date for ever, but a follower goes on hearing only the leader's.

**Fix.** A date counts for a second.

**Cost.** With one of three voters gone and another's date behind, a schedule is late.

**Tests.** `VotersDate.DatesThatWereHeardLongAgoDoNotCount`.
