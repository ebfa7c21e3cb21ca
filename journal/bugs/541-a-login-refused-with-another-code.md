# 541. A password that was refused with UNKNOWN was still tried nine times a second

**Found by** a model that tested the fix of bug 444. A Go server's interceptor gives that code for a plain error.

**Cause.** Only UNAUTHENTICATED and PERMISSION_DENIED counted as a failed login.

**Fix.** So does any other answer that Capabilities and another call both get in the very same words, since only something in front of both handlers would say that.

**Not chosen.** Backing off after any run of UNKNOWN. SONiC gives it for a refused cross-connect, and a server may give it for each mode that it lacks, so the search for a wording would never finish.

**What that left.** A server that answers Capabilities without a login, and refuses other calls with UNKNOWN, looked just like one whose configuration is locked. It was tried twice a second, with four Sets each time.
So was one that puts a time or a request's id in its message.

**Second fix.** A lock stops only Sets. So an agent with a password reads once before it claims the device, and any two kinds of call that fail in the same words count, with numbers left out. The first try then costs three logins, and each later one costs one:
7 in the first minute, where there were about 480.

| Option | Verdict |
|---|---|
| Count a Get and an empty Set, which saves one login | A terse server that supports neither could give both one answer, and would never be reached |
| Back off once every kind has failed, in any words | The search for a wording fails up to 34 times before it succeeds, by when an account is locked |
| Ask for fresh proof after each pause | 15 logins in the first minute |

A server that uses neither of gRPC's two codes for a wrong password, and words its refusal differently for each kind of call, still cannot be told from one that is locked and has no Get.

**Test.** `DeviceLoginTest.AnyCodeCountsAsAFailedLoginIfUnlikeCallsGetItInTheSameWords`. The two tests after it hold the second fix, and `test_a_password_that_is_refused_as_unknown_is_held_back` its read.
