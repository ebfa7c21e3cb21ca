# 541. A password that was refused with UNKNOWN was still tried nine times a second

**Found by** a model that tested the fix of bug 444. A Go server's interceptor gives that code for a plain error.

**Cause.** Only UNAUTHENTICATED and PERMISSION_DENIED counted as a failed login.

**Fix.** So does any other answer that Capabilities and another call both get in the very same words, since only something in front of both handlers would say that.

**Not chosen.** Backing off after any run of UNKNOWN. SONiC gives it for a refused cross-connect, and a server may give it for each mode that it lacks, so the search for a wording would never finish.

**What is left.** A server that answers Capabilities without a login, and refuses other calls with UNKNOWN, looks just like one whose configuration is locked, and is tried twice a second.

**Test.** `DeviceLoginTest.AnyCodeCountsAsAFailedLoginIfUnlikeCallsGetItInTheSameWords`. What is left has a test beside it that is expected to fail.
