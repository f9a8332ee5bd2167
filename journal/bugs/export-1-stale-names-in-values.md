# EXPORT-1: the export kept a `regclass` value's old name

**Found by** an independent model-run test of the clients and connectors, as a lead.

**How it showed.** After a table was renamed, PostgreSQL still had its old name in the copy of a `regclass` column.

**Cause.** Such a value goes as text, and the feed names only the tables whose own definitions have changed.

**Fix.** After any change of the schema, the feed asks for each table that can hold such a value to be copied again.

**Tests.** `--case EXPORT-1`.

**Cost.** Those copies.
