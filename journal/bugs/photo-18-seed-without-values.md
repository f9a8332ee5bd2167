# PHOTO-18: a seeded tablet showed rows without their ordinary values

**How it showed.** Rows were in another scope when a seed was made, and came back. Offline, the seeded tablet could not read their values.

**Cause.** The seed had the old scope's cells without their blobs, and the move back sends no such cell.

**Fix.** A seed has the blob of every ordinary cell that it has, as a first copy does.

**Tests.** `seeded_tablet_shows_rows_without_their_values`.

**Cost, and what is left.** None.
