# 5162. Adding a replica that was off blamed the switches

**Found by** a model that followed the manual, and left out the step that starts the spare.

**How it showed.** After 30 s, `replica add` said "committed, but the switches do not all hold it yet".

**Cause.** That is the client's text for any request that has committed and is not done, unless it knows better. No switch has a part in a change of members.

**Fix.** For such a change, the client says whether the leader hears the new replica.

**Test.** `AddingAReplicaThatIsOffSaysWhatItWaitsFor` failed without it.
