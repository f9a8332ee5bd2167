# SCHEMA-113: a peer's new column ended a report that called a stable function

**How it showed.** Under READ COMMITTED, a long query looked values up through a stable function. A peer added a column to that table, and the query failed with 40001, which
clients do not expect at that level. It had worked before the fix of [SCHEMA-4](schema-4-snapshot-under-newer-schema.md).

**Cause.** The function reads its caller's snapshot under the newest schema. That was refused if a peer had changed the table's columns in any way.

**Fix.** New columns that a statement does not read are no obstacle, unless it writes or locks rows.

**Test.** `new_column_of_a_peer_ends_a_report_that_calls_a_stable_function`.

**Cost, and what is left.** It cost nothing. A function that reads the new column, as by `SELECT *`, still fails, since the snapshot lacks what the peer's transaction put there.
