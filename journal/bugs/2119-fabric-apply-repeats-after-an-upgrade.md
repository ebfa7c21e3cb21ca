# 2119. A `fabric apply` acted again after an upgrade

**Found by** a model that tested the core.

**How it showed.** A request that 0.6.0 had carried out was repeated under 0.7.0, and undid later settings.

**Cause.** A request's id includes a hash of every setting, and 0.7.0 has eight more.

**Fix.** The client also asks whether the log knows the ids that leave those keys out, if the file has their defaults. Changing the present id instead would have lost the requests of 0.7.0.

**Cost.** Up to 24 more bytes in a client's question about the leader.

**Test.** `tests/live/request_ids_test.cpp` holds both releases' ids, so it also fails when a key is added.
