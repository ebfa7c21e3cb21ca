# 2121. A timed schedule started early under a leader whose date was wrong

**Found by** a model that tested the core.

**How it showed.** A replica that was ten minutes ahead took the lead, and a schedule for five minutes later began at once.

**Cause.** The leader went by its own date. So did waiting notices, after all replicas had been down.

**Fix.** Both go by the median of the voters' dates, which ride on the messages that share the notices' clock. A leader that has not heard most voters starts nothing by date. With only two dates it takes the earlier, so a schedule may be late but not early.

**Cost.** Eight bytes in a message that each follower sends ten times a second.

**Tests.** `OneWrongDate.AScheduleStartsByTheOthersDatesWhenThatReplicaLeads`.
