# QUILL-4: a revoke during a round of the export loses that round's changes

**Found by** an independent model-run test of the fixes to stored SQL, dumps, cursors and rights.

**How it showed.** `SELECT` was revoked from the export's login while a round waited for PostgreSQL, and granted again later. That round and all later ones succeeded, and its rows never came. 0.7.0 does so too.

**Cause.** Rights are in no snapshot. `round` (`export/src/lib.rs`) takes the position and checks the rights first, and calls `siding.changes` later. It stores the first position, which does not list the table as withheld.

**Fix.** A round asks for the position again after it has read the changes, and after it has copied. The position tells of the login's rights, so a round during which they have changed is thrown away. A right that goes and comes back between two of those questions is still missed.

**Tests.** `--case QUILL-4`.
