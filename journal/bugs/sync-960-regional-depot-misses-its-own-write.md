# SYNC-960: a regional depot shows a moved row without its own write (open)

Found by seed 11 of the chained runs, while [CORE-255](core-254-work-that-a-mate-carries.md) was being mended.

**How it shows.** A client of a regional depot updates a row of A, and the depot then gives A up. Another node, which lacks that update, has moved the row to B. The depot shows it there with the older value, until the update is forwarded. Nothing is lost.

**Cause.** A tablet holds a batch back for its handed-over writes. A regional depot applies it, and those writes put none of its tables in doubt (`Border::tables_in_doubt`).

**Fix.** Not tried. The seed met this when every interrupted transfer was kept through a merge that is called off. Only pieces that were passed on are kept now, and the seed takes another course, which mends nothing.
Such a merge therefore still discards a peer's own interrupted transfer, which that peer has to send again.

**Test.** `a_regional_depot_waits_for_its_own_write_in_a_scope_that_it_has_given_up` is expected to fail, and has no interrupted transfer.
