# DRIVER-436: a column that only chose an argument decided a call's collation

Found by an independent model-run test of the second fix of [TOOLS-301](tools-301-a-parameter-took-its-neighbours-collation.md), which caused it.

**How it showed.** A function compared by bytes where PostgreSQL ignores case, if a column with `COLLATE "C"` correlated a subquery among its arguments, or was the operand of a CASE there.

**Cause.** The search for such a column went through all parts of an argument.

**Fix.** It follows only the result of a subquery, and the results of a CASE (`query/src/bind/collation.rs`).

**Test.** `bytewise_key_of_a_subquery_or_case_leaves_a_calls_collation`.

**Cost.** None known.
