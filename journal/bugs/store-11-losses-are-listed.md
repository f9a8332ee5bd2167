# STORE-11: a salvage spread torn transactions, and listed nothing

**How it showed.** One block of unsynced rows was damaged. The depot then showed 17 rows of a 50-row transaction, and the only trace was a line in the tablet's log.

**Cause.** The salvage counted the rows that it could not read, and told nobody.

**Fix.** It commits an entry for each table with lost writes, before anything else, and every node lists it as `incomplete` (`repair/losses.rs`). Items name the lost rows.
If the items are gone too, the entry has no table. To know whether a file that is gone had anything that the peer lacks, each commit notes its place in `rows/OWN-HEADS`.
So damage to rows that a peer has lists nothing.

The first form of this took a place with no item for a lost one, and the fault run (seed 33003) showed an entry although nothing was lost. A commit now writes the removal of
each place that it leaves empty, and a bucket of items that was written out in full after the damaged file counts as whole.

**Tests.** `salvage_spreads_torn_transactions_unlisted`, `lost_rows_are_counted_on_the_depot_until_dismissed`, `nothing_is_listed_for_a_lost_file_whose_rows_the_peer_has`,
`nothing_is_listed_for_places_that_have_no_item_by_right`, and the sweep of STORE-8.

**Cost.** One small write with no sync for each commit and scope. The entries are rows of a new system table, 25.

**What is left.** The readable part of a torn transaction is still shown, since it is evidence too. A salvage with no peer lists rows that a peer may bring back later, and they are then unlisted (STORE-20).
