# Keeping what a drop removes

## The problem

A peer's write can arrive after a table was copied and before it is dropped. Siding guesses which statements were copies, and lists what those missed. A study counted 30 bug pages for each 1,000 lines of that guessing, against 4 for the whole product.
When the guess failed, the drop left one `removed` entry that pointed to the history. Ordinary updates emptied a history of 2 MB in seconds, and the entry outlived its values (LOSSES-1). A noticed copy also excused the drop from leaving any entry, though an
unnoticed one might be the one in use (SCHEMA-1).

## The rule

A drop keeps every row in which it removes another node's value, until its entry is dismissed. It never asks about copies, and the excuse `copied_cells` is deleted. The guessing stays, frozen, since it says which of the rows a copy lacks:
the study tried forgetting copies between transactions, which would free about 800 lines, and broke 61 of 161 cases.

| where the rows go, by reasoning | verdict |
| --- | --- |
| The history, exempt from trimming | It is each depot's own, and a depot that joins later has none. |
| The erased cells themselves | Every tablet would be sent the table again, and keep it. |
| A system table, as the archive of lost updates is | The store knows large values only in users' tables. |
| Deleted rows of the same table, in the depots' scope | Moves, sweeps, the history and the list of conflicts would each have to pass over them. |
| **A table id of their own, among the users', with no definition** | Chosen. Sync, backups and the collection of files need no change. |

The rows are cells as they were stored, and are read as the history's are. To store them as JSON would double a `bytea`, and could make a row too large to drop. A sum is stored as its total.
They go into the drop's own draft, which spills to disk. Files get a second name by a hard link, and the commit holds a path for each. A file that has yet to arrive is found by its hash, as after an undo.

A drop also ends the lost updates of what it drops. Those are other nodes' values that nobody has seen, so they are kept too.

## Restores and forks

The kept rows are written aside: a restored depot must not wait for a part that no tablet has. But then it gets the drop back from a tablet, and erases what its backup had. So the record went from the depots' scope to the global one, and
a full depot that merges a drop without its rows keeps its own, [before the merge](saving-before-a-merge.md). Ids are hashes of the values, so two depots that do so write each row once, and two that drop on both sides of a fork keep both versions.

In 0.6.0, a value that was written after the backup and dropped before the restore was on no disk. It is now [in escrow](escrow.md).

## Tests

`random_migrations_leave_each_peers_value_visible_listed_or_kept` mixes two tablets' writes, absences and twelve migrations, restores the depot to before the last three, turns a history of 2 MB over, and looks for every value.
Its first form passed 10 seeds of 13. In the other three, the restored depot asked for a release: one of the last migrations had copied a scoped table to the depots' scope, which no tablet can give back. Those no longer come after the backup, and it then passed 11 of 11.

The first build held the newest snapshot in a listener, to have the one before each merge. Not every snapshot is announced, so it kept files that should have been freed, and `only_committed_values_stay_on_disk_and_only_while_something_needs_them` failed.
0.6.0 had the merge hand that snapshot over.

## Cost

Full depots hold a dropped table until someone dismisses its entry, and the documented rebuild now leaves one. A drop reads its table twice. The kept rows have scattered ids, so they pack badly.

One run on a loaded machine, with rows of 130 bytes that a tablet wrote, and no comparison with 0.5.0:

| rows | drop | peak memory after it | reading all | dismissal |
| --- | --- | --- | --- | --- |
| 300,000 | 5.9 s | 357 MB | 1.2 s | 2.9 s |
| 1,200,000 | 26 s | 463 MB | 6.3 s | 10.6 s |
