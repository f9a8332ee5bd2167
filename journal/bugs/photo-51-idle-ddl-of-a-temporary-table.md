# PHOTO-51: a cut-off strict node refused DDL of a temporary table that changed nothing

**How it showed.** `CREATE INDEX IF NOT EXISTS`, `ADD COLUMN IF NOT EXISTS` or `GRANT` on a temporary table made the commit fail with `58000`, while the node had a commit that its peer lacked.

**Cause.** The fix of [STRICT-30](strict-30-repeated-rule-skips-peers.md) told a temporary object's DDL by what it defined, and these define nothing.

**Fix.** It is also told by the relation that the statement names, or by `pg_temp` in the name.

**Test.** The case `idle_ddl_of_a_temporary_table_waits_for_strict_peers`.

**Cost.** None.

**What is left.** `DROP TABLE IF EXISTS` of a name that is not found is still refused there unless it says `pg_temp`, since it may repeat a DROP that the peer lacks. So is a
`CREATE OR REPLACE VIEW` that changes nothing and does not say TEMPORARY.
