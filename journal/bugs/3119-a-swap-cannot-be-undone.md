# 3119. A job's swap cannot be undone once its old port is taken (open)

**Found by** the model that fixed bug 3073, by reading.

**How it would show.** A job whose own circuits are in the way of a move gives one up first. If the new one then cannot be lit, and other traffic has taken the old port, the job stays partly dark.

The fault simulation excuses any such swap that the leader chooses, and does not bound its dark time. There is no test yet.
