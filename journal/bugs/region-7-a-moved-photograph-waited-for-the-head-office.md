# REGION-7: a moved row's photograph waited for the head office

**Found by** an independent model-run test of regional depots.

**How it shows.** West read a photograph as 58P01 while it was connected to east, which had the file.

**Cause.** Only the author and holders of the scopes of the row's local cells were asked, and west has no cells of the old scope.

**Fix.** If the row was not born in the scope of those cells, every connected depot is asked. Who may have the bytes is decided as before, by the node that is asked.

**Test.** `photograph_of_a_moved_row_waits_for_the_head_office`.

**Cost.** One small question to each connected depot for each missing file of a moved row.
