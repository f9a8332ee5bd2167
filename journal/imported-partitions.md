# Imported partitions follow their table

**The problem.** An import makes a partitioned table one table, and each partition a view of it. A view keeps its columns, so a job that archived a partition by `SELECT *` dropped any that had been added (DRIVER-404, 434, 439).
A trigger got the table as `TG_TABLE_NAME` (DRIVER-238).

| Option | Outcome |
| --- | --- |
| `ADD COLUMN` rewrites the views | [Built earlier, and undone](bugs/driver-404-columns-and-bounds-of-partitions.md). It went wrong after renames and forks, and took its locks in the wrong order. |
| Import only the table, and refuse triggers that ask for its name | The study's proposal. It stops every program that names a partition, and leaves existing fleets as they are. |
| Recognise a partition by the shape of its view | A user's own view can have that shape, and must not gain a column that it was meant to hide. |
| **Label the view, and derive its columns when the catalog is resolved** | Chosen. A migration writes and locks nothing more, and the result is a function of the merged definitions. |

Earlier imports have no labels, so `siding.advice` uses the shape to suggest them.

**Other views.** They know a view's columns by position. A fork can put a column before one that such a view has seen, which would pass for a rename. So a partition's columns go by their OIDs.
Whatever reads a partition depends on the columns that were added to it, and the partition itself does not. So a column can be added and dropped again, as before.

**Triggers.** If a row trigger's function mentions its table's name, the partitions' conditions are tried on the row in turn.

**Wrong guesses.** I first kept the added columns out of the view's dependencies, and had the binder make an exception. But the check after a fork and the dump bind a view's query by themselves. The first dropped the view, and the second wrote one that did not restore.
I also judged the view's shape after renames had been followed, so that one whose column had been renamed could not be labelled.

**Tests.** `partitions_match_postgresqls_through_random_migrations` compares every relation with PostgreSQL after each of 150 random statements, and again after a dump.

**Left.** A column of the stored query cannot be dropped or retyped under the view, as before. After a dump and a restore that is every column. Partitions that were left out have no name for a trigger.
