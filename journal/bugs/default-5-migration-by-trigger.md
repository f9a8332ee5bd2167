# DEFAULT-5: a migration by a trigger erased a late update

**How it showed.** A depot added a column and a trigger that fills it, ran `UPDATE t SET id = id`, and later dropped the old column. An offline tablet's update arrived in between.
It was erased, and not listed. PostgreSQL keeps that update wherever it falls among the steps.

**Cause.** A trigger fires only where a statement runs, and the tablet had not heard of it. No statement named both columns, so the depot saw no copy.

**Fix.** A new trigger counts as a copy of its whole table, with the trigger as its target (`copies_by_triggers` in `tables/src/database/transaction/copies.rs`). So it is stored, and other depots hear of it.
One that came with its table, or before any node joined, is left out: no node can write without it.

**Found on the way.** With migrations by trigger, 4 of 24 random migrations lost a value. Each time the row had late values in two dropped columns that were both called `mm`, and its entry showed only
the later. The earlier is now shown as `mm (2)`.

**Cost.** For 30 days after a trigger is added, a `DROP` lists all that peers have written since, although most of those writes fired it.

**An old trigger** that is replaced or enabled, or whose function is replaced, counts too: `migration_by_an_old_trigger_erases_a_late_update`.

**What is left.** Replacing a function that the trigger's function calls is not noticed. What a drop then erases is in [the history](../history.md).

**Tests.** `migration_by_trigger_erases_a_late_update` and the three cases after it, and two kinds of migration in `siding-lab migrations`.

**The rest, fixed later.** Replacing a function now counts for each trigger whose function names it, directly or through others. `migration_by_a_triggers_helper_erases_a_late_update` shows it.
