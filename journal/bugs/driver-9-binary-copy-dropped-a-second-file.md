# DRIVER-9: binary COPY dropped what followed its end marker

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** Of two joined files, only the first was loaded, with no error.

**Cause.** Input was ignored once the marker had been read, as it is for text.

**Fix.** It fails with `22P04`, as in PostgreSQL.

**Tests.** `--case DRIVER-9`.

**Cost.** None that was noticed.
