# SCHEMA-79: after a restart, a report made a node forget its copy

**How it showed.** A depot copied a table, received an update, and was restarted. A report then stored a summary of the table. The DROP that followed erased the update unlisted.

**Cause.** A copy of some rows does not replace the record of a copy of all. But only the node's memory said which kind the record was.

**Fix.** The record says so. Since [SCHEMA-91](schema-91-drop-goes-by-the-last-copy.md) a report has a record of its own.

**Test.** `report_after_a_restart_replaces_a_whole_copy`.

**Cost.** The record has one more number, and the first copy of a table after a start reads it.
