# STORE-134: rows that lay in a gap filled no holes

**How it showed.** One depot had lost a block of 51 rows. The other had lost a small file that had none of them, but whose keys spanned them all. It mended from the first one's salvage, and those rows were
gone from both. They were listed. Since [STORE-15](store-13-two-damaged-nodes.md) two depots come to this with no operator.

**Cause.** A salvage filled the holes of its copy ([STORE-20](store-20-mending-copied-a-salvaged-peers-holes.md)) with no row that lay in a gap, since that row may have been deleted since. A damaged log makes a gap of everything.

**Fix.** Such a row gives the places that are holes of the copy, unless the note of collected places tells that it has gone. A sound peer's copy would have had just these.

**Test.** `rows_in_a_gap_fill_the_holes_of_a_copy`.

**Cost.** None.
