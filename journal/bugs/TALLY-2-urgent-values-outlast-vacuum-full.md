# TALLY-2: `VACUUM FULL` leaves the values of urgent transactions

**Found by** an independent model-run test of erasing, with a marked value on each of about 20 paths.

**How it showed.** A tablet inserted a row under an urgent rule, and the depot overwrote a value of it. No node kept a history, and all were in sync. After two rounds of `VACUUM FULL` and a restart,
the value was in a table of RocksDB on the depot, the tablet and its mate. collection.md lists what may keep a value, and has no urgent transactions.

**Cause** (read). Each node keeps the transaction's parcel in the database for 14 days (`sync/src/replica/shelf.rs`). `Store::purge` forgets the cuts, and knows nothing of the shelf.

**Fix.** `VACUUM FULL` drops every parcel, as it drops the cuts. The weekly rewrite leaves both for their 14 days.

**Cost.** Urgent work that a peer lacks at that moment goes with the backlog. To keep the parcels whose values all still stand would mean reading each of their rows, for a rare coincidence.

**Test.** `vacuum_full_erases_an_overwritten_value_of_an_urgent_transaction`.
