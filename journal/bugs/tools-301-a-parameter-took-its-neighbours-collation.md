# TOOLS-301: a parameter took its neighbour's collation

**Found by** an independent model-run test of the fixes of collations.

**How it showed.** A `name` parameter compared without case beside a caseless column, so a DELETE took a second row. A literal for a caseless domain took another column's collation.

**Cause.** A call's collation came from its arguments before their casts, and the "C" of `name` passed for the default, which yields. `Type::inheriting` was suspected, but only passes on what the call has chosen.

**Fix.** `name` and a parameter's collated domain count. If the arguments disagree and none has a `COLLATE` clause, each parameter keeps its declared collation.

**Tests.** `--case TOOLS-301`, which compares a grid of parameters and arguments with PostgreSQL.

**Cost.** Not measured.

**Second fix.** Types do not tell a text column's `COLLATE "C"` from the default, and a clause that repeats its operand's collation leaves no trace. The binder now tells the call of both.

**Third fix.** The "C" of a domain counts too, of an argument or of a parameter. The binder asks the catalog, so no stored type changes. It also notes which slots of subqueries and `WITH` queries hold such a text.

**What is left.** A `name` parameter that has rightly inherited a collation is compared with a bare literal under it, where PostgreSQL fails with `42P22`. The grid first showed that, and now compares with a `text`.
