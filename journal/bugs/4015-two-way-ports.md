# 4015. `devices.toml` could not name one two-way port for each ToR

**Found by** a model that compared the driver with OCP's draft model. There a connection is two-way by default, a port has one status and one peer, and a port that is in one connection cannot be in another.

**Cause.** The file refused a port that was listed twice. Allowing that would not have been enough: the agent would have made two cross-connects of each link, and deleted one while the other direction still carried traffic.

| Option | Verdict |
|---|---|
| Treat a link as one circuit, from the lower port to the higher | A port is then an input in one link and an output in the next. Its old "tuned" could pass for the new one, since only inputs are followed step by step |
| Keep both directions, and let the codec drop one | The session may send the two in different Sets. The device then shows a move that was not asked for, which ends the contact |
| Keep both directions, and change them only together | Built. Each port is still followed by the rules that `spec/device.pml` checks |

**Fix.** `a` and `b` may be the same port, in every entry or in none. The session makes a cross-connect only when both ports want it and have been shown dark. It deletes one only when neither direction can be in use.
A setting that repeats a link which is lit is reported at once, since making it again would need the other direction to stop.

**A mistake on the way.** A new agent deletes a cross-connect that cannot exist, to wait for any earlier Set. It names one that begins at an output. With two-way ports and `connection_id = "{a}"`, that was ToR 0's real link.
The end-to-end test found it, as two moves after a restart. Such a model now gets a name that is no port's.

**Cost.** Such ports are never blocked, so mirrors wait for the commit, and a move takes two Sets.

**What is left.** A spine of several devices is refused with a reason, because the two directions of a link choose their fibres apart. The rule for pairs is not in the Spin model. `heliostat device` has no two-way ports.

**Tests.** `TwoWayPorts.*` play a device whose leaves lag behind each other at random, and check after every step that no granted direction is dark. `test_two_way_ports_get_one_cross_connect_for_each_link` has a real agent.
