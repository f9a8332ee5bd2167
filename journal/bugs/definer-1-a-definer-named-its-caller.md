# DEFINER-1: a `SECURITY DEFINER` function named its caller

**Found by** a model-run review of the promises, which noted that `SECURITY DEFINER` and some `GRANT`s only warn.

**How it showed.** `current_user` in such a function was the caller, and is the owner in PostgreSQL. An owner who may only read did not keep it from writing.

**Cause.** Logins belong to one node, so a function has no owner.

**Fix.** A function records its owner's name in a cell of its own, and `current_user` and `"$user"` give that of the innermost definer. No right follows from it. So an owner who only reads is refused with `0A000`, except in a dump.
Any writer may replace any function here, and so takes it over unless it is a superuser. Otherwise it could sign an audit row with another's name.

**First attempt.** A definer whose body had `current_user` was refused. That missed defaults and nested functions. Refusing at each call was rejected, since an upgraded tablet with such an audit trigger could write nothing.
Always answering `siding`, as the catalogs did, would have been wrong for an application that creates and calls its own functions.

**`GRANT`.** Nothing was changed. No such statement gives a right, and each that misleads about an existing login fails already. What only warns is a dump, or a statement that concerns no ordinary login yet.

**Tests.** `--case DEFINER-1`.

**Cost.** `ALTER FUNCTION ... OWNER TO` is now a change of the schema. Earlier releases recorded no owner, so their functions name the caller until they are given one. The time was not measured.
