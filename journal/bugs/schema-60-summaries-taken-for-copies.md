# SCHEMA-60, SCHEMA-61, SCHEMA-62: everyday statements were taken for migrations, and updates were listed that had been seen

**How they showed.** The rules of SCHEMA-1, SCHEMA-28 and SCHEMA-50 made false entries in `siding.conflicts`.

- SCHEMA-60: after a count that was stored, a report in a temporary table, or an UPDATE that only filtered by
  `readings`, its DROP listed all that peers had written since, even years later. So did the DELETE of one row, if that was the session's next write.
- SCHEMA-61: a transaction queried a table, if only for `count(*)`, wrote anything, read a row with a fresh update and deleted it. The update was listed.
- SCHEMA-62: after a copy in the same transaction, `ON CONFLICT DO UPDATE SET mm = excluded.mm` listed the value that it overwrote, or failed with 40001.

**Cause.** Whatever a writing statement read counted as copied, and for ever. Any value that came from a slot of the plan counted as coming from a copy.

**Fix.** `query/src/copying.rs` traces the values that are written or shown back to their columns. For later transactions, only those count as copied: not a filter's or a mere key.
At first a summary's did not count either, which lost writes (SCHEMA-66). A copy counts for 30 days (at first for one, which lost writes too: SCHEMA-76), and one in a temporary table only in its session, so a READ ONLY transaction stores nothing. A DELETE goes by an earlier transaction's copy
only if it takes at least half as many rows, and does not return their values. A late write that a query has shown is seen, as it already was after `FOR UPDATE`.

**Tests.** The cases of these three numbers.

**Cost.** Once a merge has changed a table that a READ COMMITTED transaction has queried, each further query of it is planned anew, and looks up each row that it returns twice more.

**What is left.** For 30 days after a real copy, a DROP lists what the copy lacks even if the copy was only a backup. A transaction that queries values, writes and deletes
lists an update that arrived after its first query and that it has not read. In both the node cannot know whether the copy matters, and listing is the safe side.

**Since then** nothing excuses a late write. It is listed whatever is read or copied afterwards ([history.md](../history.md)).
