# OFFICE-4: a restore sent children to the wrong regions

Found by an independent model-run test that moved a Django application to Siding.

**How it showed.** A rule with no foreign key went on by `id` after its parent got another primary key. Restored, it went by the new key.

**Cause.** The label named only the table.

**Fix.** It names the column too, unless that is the primary key, and the rule waits for a unique index on it. The column is kept in the parent's name, so no format changes. `set_scope_parent` now takes to the new key.

**Tests.** `restored_children_without_a_foreign_key_keep_their_scopes_after_their_parent_has_a_new_primary_key`.
