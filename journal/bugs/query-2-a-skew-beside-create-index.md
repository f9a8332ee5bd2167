# QUERY-2: SERIALIZABLE committed a skew beside `CREATE INDEX`

**Found by** an independent model-run test of queries.

**How it showed.** Two transactions each passed a check that the other broke.

**Cause.** One read a range of an index that the other's writes had no entries in.

**Fix.** A write counts as being in every range of an index that it did not know.

**Tests.** `--case QUERY-2`.

**Cost.** More `40001`s for transactions that span a change of indexes.
