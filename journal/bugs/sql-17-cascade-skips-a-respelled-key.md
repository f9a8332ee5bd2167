# SQL-17: cascade skips a respelled key

**How it showed.** Changing a citext key from `smith` to `Smith`, or 1.0 to 1.00, left the children as they were.

**Cause.** The old and the new key were compared with `=`.

**Fix.** They must be identical for the action to be skipped.

RESTRICT refuses such a change if there are children, as in PostgreSQL (`queries/respelled_keys`).

**Tests.** The case of SQL-17.

**Cost.** None.
