# PROM-13: a parameter keeps the type that its column had before a lock was granted

**How it showed.** An `INSERT` with an untyped parameter waited for another session's `ALTER TYPE` from `text` to `numeric`, and then failed with 42804. Nothing is
changed, and it works when sent again. Seed 1017 of `record.py`. 737ac3f has it too.

**Cause.** Parse finds the parameters' types without the table's lock, and the statement waits only when it runs. PostgreSQL takes the lock during Parse.

**Fix.** Parse and PREPARE lock the statement's tables until the transaction ends, and analyse it again if the schema has changed meanwhile. So does a Parse that reuses an earlier one.

**Tests.** `parameter_keeps_its_type_from_before_a_lock` and `repeated_parse_waits_for_a_change_of_type`.

**Cost.** Parse can wait for DDL, and DDL for a transaction that has only prepared a statement, as in PostgreSQL.
