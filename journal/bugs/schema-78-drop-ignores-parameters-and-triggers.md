# SCHEMA-78: a drop ignored parameters' defaults, triggers' conditions and domains

**How it showed.** On one node, `DROP TYPE`, `DROP SEQUENCE` and `DROP FUNCTION` succeeded although a trigger's `WHEN`, the default of a function's parameter, or a domain's check or default used the object.
The table then took no more rows, or the call failed. PostgreSQL asks for CASCADE.

**Cause.** The search for dependents did not read those texts.

**Fix.** It binds those that may name the object (`sql/src/ddl/dependency.rs`). As in PostgreSQL, CASCADE drops the trigger, the function or the check. For a domain's default it drops the domain, and so the columns of that type.

**Test.** `drop_ignores_parameters_triggers_and_domains`. It cost nothing.
