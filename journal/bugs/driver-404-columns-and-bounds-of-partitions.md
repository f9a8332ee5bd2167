# DRIVER-404 and 405: the columns and bounds of imported partitions

**Found by** an independent model-run test of the import.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 404 | Archiving a partition by `SELECT *` lost a column that had been added. | A partition is a view, which keeps its columns. | None: see below. |
| 405 | Emptying one partition deleted another's rows. | Bounds were compared by bytes, and not under the database's collation. | Such partitions are left out and reported, as hash partitions are. |

**Not chosen.** An ICU collation in the view would only come close to that of the C library.

**Tests.** Each has cases under its number. That of 405 accepted `0A000`, and now accepts a missing view that the report names. A model that had not written the change agreed.

**The fix of 404 was undone.** It had `ADD COLUMN` extend the partitions' views. After a rename, a write to a partition then went to the wrong column (DRIVER-434). It also took its locks in the
opposite order to clients' (DRIVER-442), and did not survive a fork (DRIVER-439). Without it such a write fails with `42703`. The cases of 404 and 439, and one of 434, are expected to fail.

**A wrong guess.** The fix of 405 spared bounds of digits and hyphens, but the values need not be digits (DRIVER-435). Those are left out too. The control that demanded their import now accepts the report. A model that had not written that change agreed.

**Cost.** A table that is partitioned by months as text gets no views, unless its collation is explicit or by bytes.

**Fixed in 0.6.0**, with DRIVER-238, 434 and 439: the catalog derives a partition's columns from its table. See [imported-partitions](../imported-partitions.md).
