# LIMIT-4: an audit trigger sent every region to every tablet

**Found by** a model's review of the documented limits.

**How it showed.** A trigger on a scoped table stored `NEW` in an unscoped one, with no error. So could any statement, if the target was older than the rule.

**Cause.** The guard allowed whatever it did not trace, and took a table's age for a decision about it. A rebuilt table has a new rule, so every other table then lost its guard.

**Fix.** Only a rule or a mode allows a copy. Epochs are deleted, and a dump's `age` is read and ignored. Triggers' rows, transition tables, `WHEN` conditions and returned rows are traced, and so are settings. What no plan describes counts as made of all that was in reach: an error's text, and the arguments of a function that the plan does not name. Private text may not go into dynamic DDL.

A trigger's row is judged by itself, since a plain `updated_at` trigger would otherwise fail on rows with a NULL scope. The first try missed a setting that the client's own next statement reads, because such a plan looked as if it could copy nothing.

**On a tablet** a refusal would stop an offline crew. So the new row is stored in its source's scope, as a row is that was written under an earlier rule, with a mark that keeps depots from moving it (`transaction/private_rows.rs`).
To refuse `CREATE TRIGGER` instead would take an analysis of every function, and leave the fleets that have one. The first try never released a row that arrived after the table had a mode.
That costs an unscoped table its sameness on all nodes until it has a rule or a mode, and its first mode now reads all of its rows. `cases_security_tablet_copies.py` has the tests.

**Second fix.** The [commit judges](../private-copies.md#copies-on-a-tablet) those rows. So a row with a NULL scope is kept private too, and so is a new row that an `UPDATE` fills.

**Still open.** A tablet's `UPDATE` of a row that every node has, and an insert into a table that others refer to, or under a parent that every node has. The commit warns, and two cases are expected to fail.
For the update no fix exists. The statement must succeed, and all nodes that have a row must come to show the same values, so every node gets them. For the insert, a depot that sees the row can give it a child in any scope, and
an offline tablet can make a shared row refer to it. Other scopes would then have orphans.

**Tests.** `--case LIMIT-4` and 18 more statements in `no_statement_copies_scoped_values_to_a_newer_unscoped_table`. Assertions that the older table and the audit trigger are allowed were the bug itself, and were changed. A second model, which did not write the change, agreed.

**Cost.** A depot's statements that copy into an older unscoped table now fail until it has a rule or a mode. Each statement looks up the rules of its tables.

**Closed in 0.6.0.** The proof above assumed that the statement must succeed. The commit now [refuses](../private-copies.md#what-a-tablet-refuses) what it cannot keep private, and both cases pass.
