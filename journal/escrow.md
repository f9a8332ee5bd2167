# A drop of values that are not safe

## The problem

A drop took every tablet's copy, and kept the rows on full depots alone. With one depot, a restore then lost all that was written since the backup ([DROP-1](bugs/drop-1-a-restore-took-what-a-drop-had-kept.md)).

| option, by reasoning | verdict |
| --- | --- |
| Refuse the drop, or have it wait, until its rows are safe | With one depot a busy table is never safe, and every migration tool would have to take backups. |
| Drop the definition now, and erase the rows later | Erasure is how a late write is told from a seen one. 0.6.0 would list every row meanwhile. |
| Tablets set aside what they erase, and return it on request | Those are the spares, which had nine bugs. Tablets of 0.6.0 would not. |
| **The drop writes a copy of each such row in the row's own scope** | Chosen. It is in the same transaction and lane as the erasure, and ordinary sync returns it. No node needs to understand it but a full depot. |

## The rule

A kept row goes into escrow if this depot's latest backup lacks one of its removed cells, unless another full depot vouches for all such rows. A full depot puts each copy on its shelf, and deletes it once that row is safe.

A lone depot does so only as its next backup starts. Right after a backup, the deletes would be work that the backup lacks, and no tablet would be safe until another (GAUGE-1).

Attachments are named inside the copy but not referred to, so no tablet fetches them again. Custody keeps their files.

## Cost

Not measured. The drop reads its table a third time, and sends the unsafe rows to their scopes again. For a lone depot that was never backed up, that is all that tablets wrote.
A node that joins such a scope is sent them too, until the second backup or the dismissal.
