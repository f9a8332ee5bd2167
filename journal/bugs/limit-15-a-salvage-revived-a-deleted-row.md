# LIMIT-15: a salvage revived a deleted row

**Found by** a model-run review of the documented limits.

**How it showed.** A salvaged node can show a row whose delete it has lost, and pass it on.

**Cause.** One way was needless: the watermark has a copy of the last write to the WAL, and the salvage ignored it.

**Fix.** The salvage adds that copy if it is the next write and no table is lost. A first attempt looked for the write before it in the WAL, and never applied: the opening that finds the damage has by then turned the WAL into a table.

**Tests.** `salvage_ignores_the_sound_copy_of_a_last_delete`.

**Cost, and what is left.** If an earlier record is lost, nothing names its rows, so they look exactly like live ones. Withholding every row that might have been deleted would withhold whole scopes of sound records, so that was not built. The loss is listed, and a peer that has the delete removes the row. `row_whose_only_delete_is_lost_reaches_a_new_tablet` is expected to fail.

**Why no salvage can close it.** Take two runs of a lone depot that differ in one transaction: in one it deletes row 1, and in the other row 2. Destroy every copy of that transaction. The two disks are then the same, so any salvage
gives the same rows for both. If it keeps both rows it revives one, and if it drops either it loses a confirmed row in one of the runs. Keeping them from peers is dropping them there, and the nodes would never agree.

**What would only make it rarer.** A second copy of the log, or a parity of its records, would save this case's one spoilt record. A mirror doubles what each commit writes, and a parity fails for a sector with several records.
Neither helps once the delete is in a table file, or if both copies lie on the bad part of one disk. They were weighed, and not built. A second node is that copy, and a peer that has the delete removes the row.

**A second look, for 0.6.0.** We tried to refute the argument, and it stands.

- *Other traces of the delete.* The history, the items, the index entries and the fingerprints are in the same write, so they go with it. A later write changes the fingerprints only by its own rows, since they are stored as sums.
- *Have each write name the rows of the one before.* That is the mirror again, for one record's distance. The next record is usually in the same sector.
- *Ask the client.* It has been told that the delete is done, and need not remember it.

With any number of copies on one node, damage to all of them leaves the two runs alike. It is now stated in docs/guarantees.md, and the case asserts what does happen:
all but the lost transaction is there, every node lists the loss, and a second delete holds.
