# SCHEMA-95: an index that names a dropped type does not restore (open)

**How it shows.** One depot drops a domain or an enum, while another names it in an index's expression. The index works, also after a restart, and a unique one is enforced.
But its definition names a type that is gone, and fails with 42704 when a dump is restored.

**Cause.** An index's expression is not among the texts that keep a dropped type (`catalog/kept.rs`, [SCHEMA-77](schema-77-drop-breaks-a-parameter-or-a-trigger.md)).

**Fix.** None has been tried.

**Test.** `index_that_names_a_dropped_type_does_not_restore` is expected to fail.
