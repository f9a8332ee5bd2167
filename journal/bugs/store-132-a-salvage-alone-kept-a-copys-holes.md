# STORE-132: a salvage alone kept the holes of a copy

**How it showed.** A node whose damaged database was whole took its copy from a salvaged depot, or from a [trial](store-13-two-damaged-nodes.md), which then went out of reach. The node salvaged by itself,
and ended with 3,949 of its 4,000 rows, although it could read them all and may have had their last copies.

**Cause.** The copy's heads covered those rows, and only a salvage with a copy filled the copy's holes ([STORE-20](store-20-mending-copied-a-salvaged-peers-holes.md)). One alone took the new database to be empty.

**Fix.** Every salvage fills them.

**Test.** `a_whole_database_fills_the_holes_of_a_copy_whose_sender_has_gone`.

**Cost.** None, unless the new database has a list of losses.
