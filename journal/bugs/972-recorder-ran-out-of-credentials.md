# 972. The recorder of histories ran out of credentials to revoke

**Found by** a model that recorded `--with recovery maintenance reservations`. A client's thread died, so the recording failed. The product was not at fault.

**Cause.** While a repeat is refused, a writer sends new requests between its attempts. The credential writer had only one more name to revoke, and issues none while a request is open.

**Fix.** It only repeats once it has no name left. No check changed.

**Test.** `test_the_credential_writer_outlasts_an_outage_in_which_it_has_nothing_left_to_revoke`.
