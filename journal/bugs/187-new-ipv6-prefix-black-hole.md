# 187. Adding IPv6 prefixes cut IPv6 off until the receiver's agent restarted

**Found by** a model that tested the fix of 53.

**How it showed.** IPv6 prefixes were added to `tors.toml`, and the sender's agent was restarted first. No IPv6 connection reached the receiver, whose circuit interface had IPv6 off. `status` was healthy.

**Cause.** A receiver refused a family only if its own copy of the file gave it a prefix of that family. The sender diverts by another copy. IPv4 had the same mistake.

**Fix.** What an interface takes follows from the kernel's settings alone. The prefixes decide only whether a limit is worth a note, and whether anything useful is left.

**Cost.** A fleet with no IPv6 has one more rule for each circuit interface.

**Test.** `LinuxDriverTest.RefusesAFamilyThatItWouldDiscardEvenIfItHasNoPrefixOfIt`.
