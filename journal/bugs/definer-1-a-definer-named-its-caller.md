# DEFINER-1: a `SECURITY DEFINER` function named its caller

**Found by** a model-run review of the promises, which noted that `SECURITY DEFINER` and some `GRANT`s only warn.

**How it showed.** `current_user` in such a function was the caller, and is the owner in PostgreSQL. An owner who may only read did not keep it from writing.

**Cause.** Logins belong to one node, so a function has no owner.

**Fix.** Both definitions now fail with `0A000`, except in a dump, where they warn, and the import reports them. Refusing at each call would also cover nested functions and defaults. It was rejected, since an upgraded tablet
with such an audit trigger could write nothing and cannot change the schema. Refusing all definers would break migrations whose functions give the same results.

**`GRANT`.** Nothing was changed. No such statement gives a right, and each that misleads about an existing login fails already. What only warns is a dump, or a statement that concerns no ordinary login yet.

**Tests.** `--case DEFINER-1`.

**Cost.** A migration that creates such a function must write `session_user`. The time was not measured.

**What is left.** `current_user` is still the caller in a default or another function that a definer runs. One case is expected to fail.
