# 4281. The agent reset every call that had succeeded

**Found by** a model that counted frames between the agent and a stock gRPC server. The bug was never released.

**How it showed.** 33 calls came with 32 RST_STREAM frames, where the gRPC library had sent 4. Servers take many resets for an attack.
The emulated device hung up three times in 5,492 calls at 250 Sets a second, since libnghttp2 allows 1,000 resets and then 33 a second.

**Cause.** `end_call` asked libnghttp2 whether the server had ended the stream. It asked from the callback of the very frame that ends it, and the library notes the end only after that callback. So the answer was always no.

**Fix.** The caller says whether the server has ended. A stream is reset only if one side would stay open: the answer could not be read, or the agent has not finished sending.
The server's side asks the same question only after it has sent a frame, when the library's answer is up to date.

**Test.** `test_a_call_that_has_ended_is_not_reset`.
