# LIMIT-15: a salvage revived a deleted row

**Found by** a model-run review of the documented limits.

**How it showed.** A salvaged node can show a row whose delete it has lost, and pass it on.

**Cause.** One way was needless: the watermark has a copy of the last write to the WAL, and the salvage ignored it.

**Fix.** The salvage adds that copy if it is the next write and no table is lost. A first attempt looked for the write before it in the WAL, and never applied: the opening that finds the damage has by then turned the WAL into a table.

**Tests.** `salvage_ignores_the_sound_copy_of_a_last_delete`.

**Cost, and what is left.** If an earlier record is lost, nothing names its rows, so they look exactly like live ones. Withholding every row that might have been deleted would withhold whole scopes of sound records, so that was not built. The loss is listed, and a peer that has the delete removes the row. `row_whose_only_delete_is_lost_reaches_a_new_tablet` is expected to fail. Closing it takes a second local copy of unsynced work.
