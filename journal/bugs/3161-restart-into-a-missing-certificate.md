# 3161. `cluster restart` stopped an agent whose certificate or password file was missing

**Found by** a model that tested the fix of bug 3127.

**How it showed.** The agent never came back.

**Cause.** That fix only parsed `devices.toml`.

**Fix.** That of bug 3148. The check also loads the gRPC module, and refuses a device that is not listed beside real ToRs, as a start does.

**Cost.** None.

**Test.** That of bug 3148. The last two checks have no test.
