# PROM-400: a new tablet never joined through a depot that lacks its scope

The first run of `scripts/promises regional` did not get past its set-up. A tablet of scope 1 had an invite, and a depot of scope 3 as its only peer.

One transaction had written an unscoped table and scope 1. So the tablet held the depot's first batch back for the other half. But the list of members is in that batch,
and the tablet chose its tunnels from that list. The earlier cases had enrolled their tablets at the head office, or had no such transaction.

Fixed: a depot names the holders to a tablet that is joining, and the tablet tunnels to one of those while that batch is held.
The case is `new_tablet_joins_through_a_depot_that_lacks_its_scope`.
