# 249. While a drained part was off, scrapes of the controllers timed out

**Found by** a model that tested the clients and connectors.

**How it showed.** A drained spine fell silent. With `--interval 1`, 97% of the controllers' scrapes failed, though the cluster was healthy.

**Cause.** A scrape waited for a whole survey unless the last verdict was bad, and a survey waits a second for any silent node.

**Fix.** Whenever its answers pause for 50 ms, a survey is judged as if no more were to come. If it is healthy even so, a scrape that has waited 300 ms takes that verdict. So the one judge decides which nodes
matter, spare replicas included. Reusing the last good verdict was rejected, as it would call a cluster healthy just after a needed node had fallen silent.

**Cost.** While such a node is silent, a scrape takes 0.3 s, and its good verdict may be a second old.

**Test.** `test_a_drained_spine_that_is_silent_fails_no_scrape_of_a_controller`.
