# PHOTO-9: a damaged value could be neither overwritten nor deleted

**How it showed.** If a damaged value was an index key, fed a generated column or had been through `ALTER TYPE`, every UPDATE and DELETE of its row
failed with `XX001`.

**Cause.** Locking a row read all such values at once.

**Fix.** A query gets a stand-in for each value that cannot be read, which gives the error only if it is used. Keys are made as if it were NULL,
and a change of another part of a unique or foreign key that has it is refused. The checks of other rows against such an index leave the unreadable
row out, so inserts go on.

**Tests.** The four `PHOTO-9` cases.

**Cost, and what is left.** A query that scans a range of an index whose key is lost in some row still fails with `XX001`, until that value is overwritten or its
row deleted.
