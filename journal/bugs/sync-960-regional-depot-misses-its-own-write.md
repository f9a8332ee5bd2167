# SYNC-960: a regional depot shows a moved row without its own write

Found by seed 11 of the chained runs, while [CORE-255](core-254-work-that-a-mate-carries.md) was being mended.

**How it shows.** A client of a regional depot updates a row of A, and the depot then gives A up. Another node, which lacks that update, has moved the row to B. The depot shows it there with the older value, until the update is forwarded. Nothing is lost.

**Cause.** A tablet holds a batch back for its handed-over writes. A regional depot applies it, and those writes put none of its tables in doubt (`Border::tables_in_doubt`).

**Fix.** A regional depot holds that batch back too (`sync/src/apply/doubts.rs`). To put the table in doubt instead would have failed its statements for good if the write were lost, since no release clears a write that was handed over.

**Test.** `a_regional_depot_waits_for_its_own_write_in_a_scope_that_it_has_given_up`.

**Cost.** The batch waits until some node with both scopes has that write and the move. That can be the mover's tablet or the head office.

The seed met this when every interrupted transfer was kept through a merge that is called off. Only pieces that were passed on are kept now.
Such a merge therefore still discards a peer's own interrupted transfer, which that peer has to send again.
