# CORE-304: rows are missing between a release and their rescue (open)

Found by an independent model-run test of [returned spares](core-250-returned-spares.md). It is older than those.

**How it shows.** After the release of a lost move, the depot shows none of the lost scope's rows for a moment: 2.4 s with 50,000 rows. An UPDATE meanwhile finds none.

**Cause.** The merge takes the closed rows away, and only a later commit inserts their successors (`tables/src/database/moving/rescue.rs`).

**Fix.** Not tried. Statements on such a table could wait for the rescue, as they do for a table in doubt.

**Test.** `table_is_empty_between_a_release_and_the_rescue` is expected to fail, and is run by hand.
