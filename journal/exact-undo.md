# An undo is exact, and an undelete only inserts

## The problem

In 0.5.0 an undo failed if it could not be exact, unless the transaction looked like a mass delete. Two deleted rows and no update were enough for that.
It then did what it could, and had to guess which inserted rows were copies of rows that could not come back. A study of the known losses counted 39 bug pages
for undo's 1,907 lines, five times the product's rate. CORE-432 and LOSSES-3 deleted the only copy of a value, and TOOLS-206 left inserted rows behind.

## Options

| Option | Outcome |
| --- | --- |
| Keep the copies whenever a value is missing | Tried in 0.5.0, and undone. Ordinary undos fell into that mode and left rows. |
| Never delete in the partial mode | The study's trial. It closed CORE-432 and LOSSES-3, and 2 of 83 other cases failed. The caller still cannot know which mode will apply. |
| Two calls | Chosen. `undo` is exact or fails. `undelete` cannot lose anything, since it only inserts. |

That deleted `is_mass_delete`, `keeps_copies`, `refilled_tables`, `drops_values` and the writing of remainders. A remainder of 0.5.0 is still read: it makes an undo refuse,
and an undelete goes by the records of single rows, which that release wrote too.

## What the two calls needed

- **Taken keys** are looked for before any row is inserted. So duplicates that were deleted together come back together, and no other duplicate is made.
- **The descendants of a skipped row are skipped.** They would otherwise belong to the row that took the key, perhaps in another scope. A second call brings both.
- **An undo after an undelete** judges the rows that are back as if they were not. Otherwise it would be CORE-432 in two steps. It refuses if one has been deleted again (CORE-430).
- **A transaction that dropped a table or a column is refused.** The old test went by the history, where only the dropping depot knows whose erasures those were.
  By reading, another depot deleted the copies. The new one goes by the versions in the schema.

## Lost updates come back (UNDO-500)

The study proposed to archive every losing value in the row's history, dismissed or not. But the history cannot tell a value that lost after it had been shown from one that was replaced
on purpose, and only full depots list the archive. So the history now records, with a delete, the unshown edits that it ends. The undo puts them into the new row.

The first version wrote them as ordinary changes with their old versions, which the insert beats. Four cases passed. The random run's first seed then showed the losers in place of the winners:
a large commit joins a row's changes before it has a version, and until then the insert is the older. They now have a role of their own, `LostChange`, which never wins.
That also needs no care for wrong clocks, or for a NULL that has no cell.

A full depot's delete used to erase the row's archived entries, which no history has. It now only takes them off the list, and they are erased after `--history-days`.

The notice that a set had missed some additions does not come back. Those additions are in the total.

## Additions count once on every node (CORE-233)

The study would have promised only that the lists may have too many entries. But the record of what had come back was merely in the wrong scope. It is now in the deleted row's.
The amount was added up from the row's history, which failed around another node's set and once entries had expired. It is now the tally that the history recorded with the delete.
The adding up remains for deletes from before 0.6.0.

It costs about 30 bytes of history for each tally or lost update of a deleted row, by the format, and a record for each tally of a restored one.

## Tests

`undo_is_exact_and_undelete_only_inserts` draws mistakes behind unsent work, and takes them back by either call or both, on either of two depots.
