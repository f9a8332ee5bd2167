# FIELD-1: a scope rule followed a dropped key

**Found by** an independent model-run test of migrations.

**How it showed.** A foreign key got another target, and the rows went on taking their scopes from the old table.

**Cause.** A rule outlasts its key, since migrations drop keys only to add them again.

**Fix.** When the rule's key is gone and its columns get one to another table, the rule is set to that key and the rows move. A new key to an unscoped table is refused, since to follow it would give every tablet the rows. Choosing the key when the schema is read would have moved no rows.

**Still open.** A fleet that made this migration under 0.4.0 must call `set_scope_parent` again. So must one that adds the new key before it drops the old (CORE-42).

To follow the remaining key at the drop's commit should pass both cases, and was not built: a key that is dropped and added again in two transactions would then send its rows to another parent's tablets.

**Tests.** `--case FIELD-1`.

**Cost.** The migration moves the table's rows.
