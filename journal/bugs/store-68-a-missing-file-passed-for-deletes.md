# STORE-68: the rows of a file that was missing unnoticed passed for deleted

**How it showed.** A node lost its list of files, the spare one, and a file of 5,000 ingested rows. It mended from a restored depot that had them all. Its salvage removed them from the copy, and listed nothing.
This came with the fix of STORE-41.

**Cause.** With no list, a missing file leaves no gap, and a row that is missing outside the gaps was taken for collected.

**Fix.** A missing row proves nothing unless the salvage knows which files there were. Only the note of collected places then counts. So it is if the damage may have taken an earlier salvage's entry from the list of losses,
which was found by reading and has no test.

**Test.** `salvage_takes_no_row_for_collected_if_it_cannot_tell_which_files_there_were`.

**Cost.** If the copy has missed deletes that the note does not name, more salvages keep those rows and list a loss.
