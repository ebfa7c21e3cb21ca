# 2408. A deletion with its keys as elements was missed

**Found by** a model that tested the connectors.

**How it showed.** The agent dropped a sound device as stalled.

**Cause.** The first guess was that the `element` field was never read. It was read, but only as `port[name=1A]`. These servers write `port`, `1A`.

**Fix.** After a list's name, elements that are not the next name of the model are taken as its keys.

**Cost.** None.

**Test.** `OcsCodecTest.ReadsAPathThatHasItsKeysAsElements`.
