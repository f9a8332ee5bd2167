# ACCESS-4: what a transaction wrote after its own rule went to every tablet

**Found by** an independent model-run test of access.

**How it showed.** A migration set two rules and then copied scoped values into the tables. Another scope's tablet had them in its folder.

**Cause.** Rows closed only at the commit, so the transaction's values and new children were committed in the global scope.

**Fix.** Such a write fails with `55000`, as it would after the commit. Deciding columns may still be written, and a lone node, whose rows move with the commit, is not held to it. The same holds for a row that the transaction has given its first scope.

The first fix spared the `UPDATE` that gives the scope, since every ORM adds `updated_at` to it, and so sent its other values to every node. Now only timestamps and numbers that go up by one are spared.

DDL could still do it: `ALTER ... TYPE ... USING` with a function that reads scoped values wrote them to closed rows. The seeded test found that once it had such a migration. It now fails with `55000` too, as does a volatile default.

**What is left.** The spared timestamps and counters reach every node. `time_that_comes_with_a_first_scope_stays_in_it` is expected to fail. To refuse them would stop every ORM from giving a row its scope, and they cannot be written in
the new scope until the row has its new id.

**Tests.** `--case ACCESS-4`, and the seeded `random_copies_leave_no_foreign_mark_on_a_tablet`.

In `scoping_rows.sql` a child was inserted after the rule, which is this bug. It now comes one statement earlier, with the same answers.

**Cost.** A migration must backfill before the rule, or after its commit.

**Closed in 0.6.0.** The choice was not between all timestamps and none. What an ORM adds is the present time, which every node learns from the write's version anyway. So only a time within five minutes of the depot's clock is spared, in any zone of whole or half hours if the column has none. A counter's step tells nothing either. It costs `55000` for an application whose clock is further off, or for `now()` late in a long transaction.
