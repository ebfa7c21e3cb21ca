# 3011. A connect took a needed relaying circuit

**Found by** a model that tested with a record of requests. It was done at once, and 5 to 38% dropped while planning stayed paused.

**Cause.** A new circuit was taken to relay as well as the one that it displaced, even if that left a port empty.

**Fix.** Such a change is judged as a disconnection, unless the policy will light a filler there, or it serves a heavy pair that is losing traffic. A first version lacked the last condition, and held up a move that relieved a full fabric.

**Cost.** Such connects may now wait. A step that fills both ports again is still trusted, even if its circuits lead to worse relays.

**Tests.** `FourRelays.AConnectThatLeavesAPortEmptyIsARemoval`.
