# WARDEN-2: a drop opened a table's history

Found by an independent model-run check of [roles](../roles.md), before their release.

**How it showed.** A table was granted to `PUBLIC`, in a schema that a login could not use. Once it was dropped, that login read its rows in `siding.history`.

**Cause.** A dropped table keeps its grants, but has no schema to ask about.

**Fix.** A dropped table's entries show only to its owner and to roles that read everything.

**Tests.** `dropping_a_table_does_not_open_its_history`.
