# SUSPECT-5: the search trigger overwrote an update of its column

**Found by** an independent model-run test of suspected bugs.

**How it showed.** A lexeme that an UPDATE added was gone.

**Cause.** `tsvector_update_trigger` ran for every UPDATE.

**Fix.** As in PostgreSQL, it runs only if the statement sets one of its text columns.

**Tests.** `--case SUSPECT-5`.

**Cost.** To compute the column anew, set a text column to itself.
