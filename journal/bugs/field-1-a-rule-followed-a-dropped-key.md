# FIELD-1: a scope rule followed a dropped key

**Found by** an independent model-run test of migrations.

**How it showed.** A foreign key got another target, and the rows went on taking their scopes from the old table.

**Cause.** A rule outlasts its key, since migrations drop keys only to add them again.

**Fix.** When the rule's key is gone and its columns get one to another table, the rule is set to that key and the rows move. A new key to an unscoped table is refused, since to follow it would give every tablet the rows. Choosing the key when the schema is read would have moved no rows.

**The other order.** If the new key is added before the old is dropped, nothing tells that from a key which is dropped to be added again in a later transaction (CORE-42).
To follow the remaining key would send those rows to another parent's tablets. So the commit fails with `2BP01`, unless it also adds the key again or calls `set_scope_parent`.
The case had demanded the guess. It now demands the error, and that the rows move after the call.

**Upgrades.** A fleet that made such a migration under 0.4.0 has the same two readings, and must call `set_scope_parent` again.

**Tests.** `--case FIELD-1`.

**Cost.** The migration moves the table's rows.

A second model agreed to the changes of tests.

**In 0.6.0** the rule of an upgraded fleet is a stated limit, with a case of what happens ([earlier-releases.md](../earlier-releases.md)).
