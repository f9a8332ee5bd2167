# SCHEMA-73: a string brought back a dropped extension or sequence

**How it showed.** On one node, after `DROP EXTENSION pgcrypto`, a new CHECK with the string `'digest (weekly)'` made the extension exist again. A default of text
that was a dropped sequence's OID did the same for that.

**Cause.** The fix for SCHEMA-15 looked for uses in the whole text of a default or a check.

**Fix.** A call within a string does not count, and a number only in a text that speaks of sequences or `regclass`.

**Test.** `strings_bring_back_no_extension_or_sequence`. It cost nothing.
