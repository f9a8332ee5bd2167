# DRIVER-101 to 103: foreign keys did not take PostgreSQL's place among the triggers

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** `pg_trigger_depth()` did not count a cascade (101). An AFTER trigger called `"Archive"` found the children gone (102). Of two keys on one column, the newer could act first (103).

**Cause.** In PostgreSQL a key's action is a trigger, called `RI_ConstraintTrigger_a_N`, and triggers fire by name. Here all actions and checks came first.

**Fix.** An action counts as a level. A trigger whose name sorts before that one fires before its row's actions and checks. Keys act from the oldest. Keys of different tables that one transaction created have no recorded order.
One queue as in PostgreSQL was rejected: every AFTER trigger would then run before the statement's checks. So a trigger with a later name still sees the cascades of later rows as done, and that case is expected to fail.

**Tests.** `--case sql_cascade_triggers`.

**Cost.** Not measured.
