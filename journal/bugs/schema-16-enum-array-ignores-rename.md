# SCHEMA-16: arrays of enum labels in views and defaults did not follow RENAME VALUE

**Cause.** Only a single label was given a cast, by which a rename finds it.

**Fix.** An array's text gets one too, and each of its elements is renamed.

**Test.** `enum_array_literal_ignores_rename`. It cost nothing.

**What is left.** A label inside the text of a composite value is still not renamed: `label_in_composite_literal_ignores_rename` is expected to fail.
