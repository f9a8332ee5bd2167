# STORE-22 and STORE-23: a salvage with no peer revived collected rows, and spread them

**How it showed.** The only depot lost the file with a delete of 100 rows that had been collected. After `siding salvage` they were back, and repair gave them to the tablet too. STORE-8 had left this.

**Cause.** The file had the removal of the rows and of their items, so an older file showed both as current. The heads in later files then vouched for them.

**Fix.** If a file has lost both rows and items, a scope that has been collected in since gets the heads that it had before that file. Later cells get new places, as those of a lost head do.
The next peer then sends a live set, which removes the rows. The depot shows them until then, and lists a loss.

**Test.** `lost_file_revives_collected_rows`.

**Cost.** After such a salvage, all that was written in that scope since the lost file is sent to every peer again.

**STORE-23.** If no other node held the scope, the rows stayed, since nothing in the database told them from the live rows beside them. So there is now a witness outside it:
a node notes the places of its tombstones in `rows/COLLECTED` before it collects them (`rocks/collected_places.rs`), and a salvage leaves out any uncovered row that the note names.
The tests are `lost_file_revives_rows_that_no_other_node_had`, `a_lost_file_revives_no_collected_row_in_a_fleet_of_one`, and the sweep in `store/tests/store/damage.rs`, which excuses no revived row.

It costs a new file in the folder, and one more fsync for each 256 tombstones that are collected. The file is never pruned: it takes about 40 bytes for each scope and writer, and up to 2 for each place, less where they are neighbours.

**What is left.** A delete that is lost before it has been collected is a lost write like any other. It is listed, and its row is back unless a peer had the delete.

The note was a single file, and nothing ever restored it, so its loss at any earlier time did the same. It now has a spare, and each start mends either from the other, for one more fsync with each addition
(`a_lost_file_revives_no_collected_row_although_the_note_is_lost_too`).

If the table file and both notes are lost in one run of the node, only a peer can remove the rows, and no fix is possible. Take two nodes with the same rows. One deletes row A and collects it, and the other does so with row B.
Every file that says which row it was is lost, so the two folders have the same rows, items and heads. One salvage must keep B and drop A, and the other the reverse. More copies would only add to the files that must be lost.
Both keep both rows, and list a loss. `a_lost_file_revives_no_collected_row_although_both_notes_are_lost_with_it` is expected to fail.

**Second reading.** The test of the lost note (54b117ce) has its old steps and its old assertion, and adds the spare and the listing of a loss. It is stricter.

**How it ended.** A second reading agrees that STORE-23 cannot be fixed. Its test loses the newest table and both notes. All that is left was written before the delete, but for `rows/OWN-HEADS`, the watermark and the list of files, none of which records which rows were deleted.
The history is in the lost table too. It is a limit in docs/guarantees.md, and not fixed. `a_collected_delete_that_is_lost_with_both_notes_is_listed_and_can_be_made_good` demands the listed loss, that no other row changes, and both ways out.
