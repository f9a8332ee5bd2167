# PHOTO-22 (open): the files of a moved row's old values stay

**How it showed.** A row moves to another scope, and its photograph is then overwritten. The file stays on the depot and on the old scope's tablets
until the row is deleted.

**Cause.** The row's fragment in the old scope keeps its cell, which counts as a reference.

**Fix.** None yet. Erasing the old cell, as a delete does, was considered and not done: if a concurrent move brings the row back, a tablet that lacks
the other scope would show NULL, or fail to read the value, until a depot has forwarded the new one. That is a wrong answer in exchange for disk
space. A sound fix has a node keep the bytes only of rows that are here, and has a batch that brings a row back wait for the values of cells that it
does not carry. Erasing would also be sound once every holder of both scopes has seen the move and the overwrite, which only the collector could tell.

**Tests.** `removed_photograph_of_a_moved_row_is_never_freed`, which is expected to fail.

**Cost, and what is left.** No data is lost. The fault run still exempts moved rows from its check that files are freed.
