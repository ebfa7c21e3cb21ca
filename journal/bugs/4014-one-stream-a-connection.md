# 4014. A server that takes one call on each connection never lit a circuit

**Found by** a model that put a misbehaving gRPC server in front of the emulated device.

**Cause.** The subscription held the only stream, and each Set waited behind it for ever.

**Fix.** A call that finds every connection full [opens another](../grpc-on-the-loop.md). If the server takes no more, the call waits, and its deadline's error names the limit.

**Cost.** On such a server the subscription has a connection to itself, so only the audit of the state notices if that one dies in silence. That was already so after a GOAWAY ([3031](3031-goaway-went-unnoticed.md)).

**Tests.** `test_a_server_may_compress_its_answers_or_take_one_call_on_each_connection` and `GrpcWire.CallsBeyondTheServersLimitOfStreamsTakeAnotherConnection`.
