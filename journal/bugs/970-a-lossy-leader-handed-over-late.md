# 970. A leader with lossy links handed over late (open)

**Found by** a model that recorded clients' requests while a fifth of the leader's data waited 12 ms. The leader handed over after 3.1 s, where the aim is 0.5 s.

The cause is not known.
