# BOUND-9: a rule waits for a dropped key of two columns

Found by a model-run review of the code, while its neighbours were fixed.

**How it showed.** A table takes its scope through a foreign key of several columns, which was dropped for good. Restored, it stays on the depots with `awaits_key`.

**Cause.** A rule with no foreign key can be stated only for one column.

**Open.** Adding the key under its old name ends the wait.

**Tests.** `restored_children_keep_their_scopes_after_their_key_of_two_columns_was_dropped_for_good`.
