# SYNC-12: overtaking made a depot list conflicts that never existed

**How it showed.** A held transaction deleted key 1, and the tablet inserted key 1 again. The insert passed alone, and the depot listed a duplicate. Deleting a parent whose child a held transaction had deleted gave a false orphan.

**Cause.** What a constraint had found to be absent was no part of what a transaction depended on.

**Fix.** A transaction that gives a row a unique key depends on the deletes and updates that the peer lacks and that may have freed it. One that deletes or renumbers a parent depends on those of the child table (`store/src/write/vacancies.rs`).

At first a deleted row's key was compared by its bytes, so `1.0` did not wait for the delete of `1.00`. Keys are now compared as an index compares them.
And a key on a generated column, which has no cell, waited for no update. It now waits for those of any column.

A delete that the tablet had already collected left it no key to compare, so a depot that was restored to before it still listed a duplicate. But that depot has the old row, and the held
batch's live set that removes it. Its request now names such rows by table and a digest of the primary key (`Leaving`), in the scopes that the tablet may read.

**Tests.** The `SYNC-12` cases.

**Cost.** Only a deleted row's primary key is still known, so for other unique keys and for parents any held delete in that table, or update of those columns, makes the transaction wait. Each search reads the held rows of those tables.
The same goes for collected deletes, and for the primary key too once a table has over 16,384 of them. `Overtake` has a new field, and a tablet's live set is compared with the store once more, as it arrives.
