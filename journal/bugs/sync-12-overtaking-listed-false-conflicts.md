# SYNC-12: overtaking made a depot list conflicts that never existed

**How it showed.** A held transaction deleted key 1, and the tablet inserted key 1 again. The insert passed alone, and the depot listed a duplicate. Deleting a parent whose child a held transaction had deleted gave a false orphan.

**Cause.** What a constraint had found to be absent was no part of what a transaction depended on.

**Fix.** A transaction that gives a row a unique key depends on the deletes and updates that the peer lacks and that may have freed it. One that deletes or renumbers a parent depends on those of the child table (`store/src/write/vacancies.rs`).

At first a deleted row's key was compared by its bytes, so `1.0` did not wait for the delete of `1.00`. Keys are now compared as an index compares them.
And a key on a generated column, which has no cell, waited for no update. It now waits for those of any column.

**Tests.** The `SYNC-12` cases.

**What is left.** If the depot is restored to before a delete that the tablet has already collected, a new row with that key still overtakes it. The depot shows both rows, and lists them, until the
held batch is applied. The open case is `key_overtakes_its_collected_delete`.

The tablet cannot fix that: a collected row leaves no key, so it cannot tell a history in which this key was deleted from one in which another was. It could hold back every insert with a unique key
whenever anything has been collected since the backup. That is true of most restores, so it would undo the promise that unrelated work passes. The depot does have the old row, and the held batch's
live set that removes it, so it could name such keys in its request. That has not been tried.

**Cost.** Only a deleted row's primary key is still known, so for other unique keys and for parents any held delete in that table, or update of those columns, makes the transaction wait. Each search reads the held rows of those tables.
