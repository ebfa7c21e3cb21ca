# 3056. A prefix's first address stood for all of it

**Found by** a model that tested the drivers' fixes.

**How it showed.** A relay with working routes to a rack's servers was lent nothing, and 32% of the packets were dropped.

**Cause.** The fix of bug 2404 looked up only the first address of each prefix.

**Fix.** If that address has no route by a static interface, the relay tries up to 16 more, where routes in its tables begin or end.

**Cost.** The relay then reads all its routes when they change, and less often the more there are. A route to any part of a prefix counts for all of it, unless it is to four addresses or fewer. A prefix with no route at all still bars its whole rack.

**Test.** `test_a_relay_needs_no_route_to_the_unused_part_of_a_prefix`.
