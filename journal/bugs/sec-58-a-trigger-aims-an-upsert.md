# SEC-58: a tablet's trigger aimed a client's upsert at another scope

**How it showed.** A client upserted a row of region 2. The tablet's BEFORE INSERT trigger filled it with that region's values and gave it the key of a row in
region 1, which the client's `DO UPDATE` then overwrote. It worked the other way round too.

**Cause.** A trigger may change its row's key, and the update runs with the client's rights.

**Fix.** If triggers have changed a column of the conflict's key, and one of the table's BEFORE INSERT triggers is limited, the row that is found must be in the
offered row's scope, or both in the author's.

**Test.** The case `trigger_of_a_tablet_cannot_aim_an_upsert_at_another_scope`.

**Cost.** An upsert copies each row if its table has BEFORE INSERT triggers. One that moves a row between scopes is refused if such a trigger tidies its key.
