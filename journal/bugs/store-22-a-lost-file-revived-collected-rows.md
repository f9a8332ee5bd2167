# STORE-22: a salvage with no peer revived collected rows, and spread them

**How it showed.** The only depot lost the file with a delete of 100 rows that had been collected. After `siding salvage` they were back, and repair gave them to the tablet too. STORE-8 had left this.

**Cause.** The file had the removal of the rows and of their items, so an older file showed both as current. The heads in later files then vouched for them.

**Fix.** If a file has lost both rows and items, a scope that has been collected in since gets the heads that it had before that file. Later cells get new places, as those of a lost head do.
The next peer then sends a live set, which removes the rows. The depot shows them until then, and lists a loss.

**Test.** `lost_file_revives_collected_rows`.

**Cost.** After such a salvage, all that was written in that scope since the lost file is sent to every peer again.

**What is left: STORE-23, open.** If no other node holds the scope, the rows stay. Nothing that is left tells them from the live rows beside them, so no fix is possible short of dropping those too.
The case is `lost_file_revives_rows_that_no_other_node_had`. The fix also needs the list of files or its copy, to know what the lost file had.

The sweep in `store/tests/store/damage.rs` met STORE-23 once, when compaction had not yet merged its deletes with their rows. It now excuses revived rows only then, with no copy, and if a loss is listed.
