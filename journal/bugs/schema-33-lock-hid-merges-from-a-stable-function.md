# SCHEMA-33: a lock on one table hid the merges into another from a stable function

**How it showed.** After `LOCK TABLE notes`, a tablet delivered rows to `notes` and `counts`. A stable function that read `counts` went on giving the old
answer at READ COMMITTED, though a plain query gave the new one.

**Cause.** Since SCHEMA-25 the held snapshot is given up when a table is locked for a statement. A stable function locks its tables only after its caller has taken the snapshot.

**Fix.** A statement that calls a function of the user's, or reads a system view, gives it up if any table that is not locked has had a merge.

**Test.** The case `lock_hides_merges_from_a_stable_function`.

**Cost.** A migration that calls such a function sees late rows more often. They are then treated as on a depot whose other sessions commit.
