# SCHEMA-16: arrays of enum labels in views and defaults did not follow RENAME VALUE

**Cause.** Only a single label was given a cast, by which a rename finds it.

**Fix.** An array's text gets one too, and each of its elements is renamed.

**Test.** `enum_array_literal_ignores_rename`. It cost nothing.

**Deeper labels.** A label in the text of a composite value, of a table's row or of a domain was still not renamed. Any string whose type holds an enum now gets the cast, and is
taken apart by that type (`spelling/labels.rs`). `label_in_composite_literal_ignores_rename` and `labels_at_any_depth_follow_rename` show that.
