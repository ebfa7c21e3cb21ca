# 4013. The limit on an answer did nothing, and a compressed answer was never read

**Found by** a model that put a misbehaving gRPC server in front of the emulated device.

**How it showed.** A message of 100 MiB was parsed, though the limit was 64. With gzip on, the only trouble was "Deadline Exceeded".

**Cause.** The client asked for gRPC's minimal stack, to save time. The filters that it leaves out are the likely cause of both. That was not confirmed, since the client was replaced.

**Fix.** [Our own client](../grpc-on-the-loop.md) refuses a message by its length, before it holds it, and inflates gzip and deflate up to the same limit. It names any other compression.
The error has other words than a server's refusal of a large request, because that one is known to have changed nothing, and this one is not.

**Tests.** `test_a_server_may_compress_its_answers_or_take_one_call_on_each_connection`, `GrpcFraming.AMessageThatIsTooLargeOrUnreadableIsRefusedByName` and `GrpcWire.AMessageOverTheLimitEndsOnlyItsOwnCall`.
