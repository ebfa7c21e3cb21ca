# 4011. One refusal with a long text took the whole spine out of contact

**Found by** a model that put a misbehaving gRPC server in front of the emulated device.

**How it showed.** The server refused one cross-connect in 9,000 letters. The agent lost contact each time it tried that circuit again, and so stopped all the others.

**Cause.** The text travels in a trailer, and stock gRPC takes 8 KiB of those.

**Fix.** [Our own client](../grpc-on-the-loop.md) takes what libnghttp2 does, which is 64 KiB for a field, and tells the server so. Logs and troubles show the first 500 bytes. They are cut only after the password has been hidden, or half of it could show.

**What is left.** A longer field cannot be skipped, as the compression of headers has state, so it still ends the connection. The reason is named. Putting the subscription on a connection of its own would end that too,
but then no probe would vouch for that connection, and a server bears only two pings on it.

**Test.** `test_a_long_refusal_fails_only_its_own_circuit`, with 60,000 letters.
