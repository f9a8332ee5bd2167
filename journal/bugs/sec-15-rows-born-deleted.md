# SEC-15: a thief deleted a depot's rows before they were inserted

**How it showed.** After `revoke` and `distrust`, the depot's `INSERT`s were confirmed and the rows were not there.

**Cause.** A run of a node numbers its rows in order, so the thief could send deletes for the next thousand ids.

**Fix.** A node starts new series of ids when a peer sends cells for one that it has not given out, and whenever it hears of a revocation, since such
cells may still be on their way through other nodes.

**Tests.** `rows_that_are_inserted_after_a_revocation_are_not_born_deleted`, and its twin without a revocation.

**Cost, and what is left.** Each node reads the invites' rows once for each change of the membership. A row that is inserted before its node has heard
of either is deleted, as the thief could delete it afterwards, and is listed.
