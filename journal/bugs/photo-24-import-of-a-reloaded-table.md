# PHOTO-24: a table that was reloaded as the import began was copied as empty

**How it showed.** A TRUNCATE and an INSERT committed between the import's snapshot and its lock on that table. The import succeeded with neither the
old rows nor the new.

**Cause.** A snapshot does not protect a table from being truncated or rewritten, and the locks can only be taken once the tables have been listed.

**Fix.** Once all locks are held, each table's file, name and partitions in the snapshot are compared with the present ones. If any differs, the
import takes a new snapshot, five times at most.

**Tests.** `import_copies_a_reloaded_table_as_empty`.

**Cost, and what is left.** None.
