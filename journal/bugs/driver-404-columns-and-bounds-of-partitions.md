# DRIVER-404 and 405: the columns and bounds of imported partitions

**Found by** an independent model-run test of the import.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 404 | Archiving a partition by `SELECT *` lost a column that had been added. | A partition is a view, which keeps its columns. | `ADD COLUMN` extends the partitions of a table that is labelled as partitioned. |
| 405 | Emptying one partition deleted another's rows. | Bounds were compared by bytes, and not under the database's collation. | Such partitions are left out and reported, as hash partitions are. Bounds of digits and hyphens stay. |

**Not chosen.** An ICU collation in the view would only come close to that of the C library.

**Tests.** Each has cases under its number. That of 405 accepted `0A000`, and now accepts a missing view that the report names. A model that had not written the change agreed.

**Cost.** A partition is known by its shape, so a user's view of all the table's columns `WITH CHECK OPTION` gains the column too.
