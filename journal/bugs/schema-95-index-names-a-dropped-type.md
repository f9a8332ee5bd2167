# SCHEMA-95: an index that named a dropped type did not restore

**How it showed.** One depot dropped a domain or an enum, while another named it in an index's expression. The index worked, also after a restart, and a unique one was enforced.
But its definition named a type that was gone, and failed with 42704 when a dump was restored.

**Cause.** An index's expression was not among the texts that keep a dropped object (`catalog/kept.rs`, [SCHEMA-77](schema-77-drop-breaks-a-parameter-or-a-trigger.md)).

**Fix.** Its expressions and its predicate now are. The type or function stays until the index goes. It cost nothing.

**Tests.** `index_that_names_a_dropped_type_does_not_restore` and the case after it.
