# REPORTS-6: an exception did not follow a renamed label

Found by an independent model-run test that began from other projects' bug reports.

**How it showed.** `unless => stage = 'open'` stopped working after the column became an enum and the label was renamed. Once the name was used again, open work left the tablets and was retired.

**Cause.** The change of type bound the condition again, but kept its text, which lacked the cast by which labels are found.

**Fix.** It stores the new text, for priorities too. If a rule of an earlier release lacks the cast, [the check of meanings](../stored-meanings.md) refuses the rename.

**Tests.** `retention_exception_follows_a_renamed_label_of_a_column_that_was_text`.

**Cost, and what is left.** The column cannot go back to `text` until the rule has been given another condition, as with a `CHECK` in PostgreSQL.
