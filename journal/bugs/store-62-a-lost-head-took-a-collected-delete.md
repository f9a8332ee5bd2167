# STORE-62: a lost head took a collected delete with it, and nothing was listed

**How it showed.** A tablet lost the file with its delete, the collection and its head, and mended from a restored depot. The row was gone from the tablet and stayed on the depot, so repair would bring it back.
About one random history in a hundred ended so.

**Cause.** The salvage's live set removed the row from the new copy alone. No head was left to carry the horizon, so no peer was ever sent a live set. And the note of collected places excused the delete from being listed.

**Fix.** Where the note is ahead of a head, the rows that it names are deleted anew, and the other heads are kept. An own delete that has lost its head, and that the copy lacks, is listed as a loss of unknown rows,
since a third node may have the row. The node first waits for a copy that covers the note, as it does for its heads (STORE-50).

**Tests.** `a_collected_delete_whose_head_is_lost_still_reaches_the_restored_depot`, `a_collected_delete_whose_head_is_lost_is_listed_if_the_copy_lacks_its_row`.

**Cost.** That listing is false if every such row was in the copy, or if another node has the delete.
`a_collected_delete_whose_head_is_lost_is_not_listed_if_the_copy_has_its_row` is the expected failure for that.

**Fixed in 0.6.0.** The note of collected places now says which of its places were plain deletes. If the copy covers every other place that the note has in the scope, it has had each of those rows.
The salvage then deletes anew whichever are alive, so the lost deletes are not listed. The note does not pair a delete with its root, which would take a key for each row, so one root that the copy lacks lists them all.
Only a client's delete of a row that never moved counts: a lost dismissal is not repeated by deleting anew. The expected failure passes.
`a_salvage_that_lists_nothing_has_lost_no_insert_and_no_collected_delete` checks the rule on random work.
