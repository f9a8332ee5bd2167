# DRIVER-101 to 103: foreign keys did not take PostgreSQL's place among the triggers

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** `pg_trigger_depth()` did not count a cascade (101). An AFTER trigger called `"Archive"` found the children gone (102). Of two keys on one column, the newer could act first (103).

**Cause.** In PostgreSQL a key's action is a trigger, called `RI_ConstraintTrigger_a_N`, and triggers fire by name. Here all actions and checks came first.

**Fix.** An action counts as a level. A trigger whose name sorts before that one fires before its row's actions and checks. Keys act from the oldest.

**Second fix.** That left a trigger with a later name seeing the cascades of later rows as done. One queue as in PostgreSQL had been rejected, on the wrong guess that triggers would then run before the checks.
Each entry of the queue now says which writes are to be checked before it. Triggers for the statement are in the queue too. A new key's rank follows those of all keys to its parent, which orders the keys of one transaction.
An open transaction had also sorted its keys by their tables' OIDs.

**Tests.** `--case sql_cascade_triggers`.

**Cost.** The time was not measured. As in PostgreSQL, a statement with AFTER triggers can now fail on a `NO ACTION` key whose child a later cascade would have deleted. With no trigger between them it still succeeds.
Earlier releases recorded no order for the keys that one transaction made on different tables, so none can be recovered.
