# SQL-30: a held cursor's writes skip deferred triggers

**How it showed.** A cursor WITH HOLD called a function that inserts. Those rows were committed although a deferred constraint trigger forbade them.

**Cause.** The commit fired the deferred triggers, and only then ran the rest of the cursor's query.

**Fix.** It does both in turn until no trigger is waiting, as PostgreSQL does.

**Tests.** The script `procedural/deferred_by_held_cursors`.

**Cost.** None.
