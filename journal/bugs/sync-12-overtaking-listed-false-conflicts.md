# SYNC-12: overtaking made a depot list conflicts that never existed

**How it showed.** A held transaction deleted key 1, and the tablet inserted key 1 again. The insert passed alone, and the depot listed a duplicate. Deleting a parent whose child a held transaction had deleted gave a false orphan.

**Cause.** What a constraint had found to be absent was no part of what a transaction depended on.

**Fix.** A transaction that gives a row a unique key depends on the deletes and updates that the peer lacks and that may have freed it. One that deletes or renumbers a parent depends on those of the child table (`store/src/write/vacancies.rs`).

At first a deleted row's key was compared by its bytes, so `1.0` did not wait for the delete of `1.00`. Keys are now compared as an index compares them.
And a key on a generated column, which has no cell, waited for no update. It now waits for those of any column.

A new row also overtook a delete that the tablet had already collected, when the depot was restored to before it. A collected row leaves no key on the tablet.
But the depot has the old row, and the held batch's live set that removes it. Its request now carries digests of those rows' primary keys (`CollectedRows`).

**Tests.** The `SYNC-12` cases, the last form in `key_overtakes_its_collected_delete`.

**Cost.** Only a deleted row's primary key is still known, so for other unique keys and for parents any held delete in that table, or update of those columns, makes the transaction wait. Each search reads the held rows of those tables.
`Overtake` has one more field, and a depot reads the rows that a tablet's live set will remove. Beyond 65,536 of them, every new unique key in their tables waits.
