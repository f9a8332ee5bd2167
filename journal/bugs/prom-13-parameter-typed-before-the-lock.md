# PROM-13: a parameter keeps the type that its column had before a lock was granted (open)

**How it showed.** An `INSERT` with an untyped parameter waited for another session's `ALTER TYPE` from `text` to `numeric`, and then failed with 42804. Nothing is
changed, and it works when sent again. Seed 1017 of `record.py`. 737ac3f has it too.

**Cause.** Parse finds the parameters' types without the table's lock, and the statement waits only when it runs. PostgreSQL takes the lock during Parse.

**To try.** Have Parse lock the statement's tables, and analyse it again if it had to wait.

**Test.** The case `parameter_keeps_its_type_from_before_a_lock`.
