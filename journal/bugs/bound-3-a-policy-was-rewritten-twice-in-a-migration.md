# BOUND-3: a policy was rewritten twice in a migration

Found by the seeded run of stored definitions and migrations.

**How it showed.** [The check of meanings](../stored-meanings.md) refused a harmless `ADD COLUMN`, and it was right: in that transaction a policy no longer bound. After a swap of two names it showed another row.

**Cause.** The short cut for additions rewrote the texts of all policies, domains and functions again, although they were no longer as stored.

**Fix.** It rewrites only the table that it has resolved anew.

**Tests.** `policy_follows_a_rename_also_in_a_transaction_that_adds_a_column`.
