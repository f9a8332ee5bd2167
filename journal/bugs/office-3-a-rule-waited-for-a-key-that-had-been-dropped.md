# OFFICE-3: a rule waited for a key that had been dropped

Found by an independent model-run test that moved a Django application to Siding.

**How it showed.** After a foreign key was added again under another name, a restore or a return from the mode `depots` kept the table from every tablet.

**Cause.** A rule outlasts its key, but was stated by that key's name.

**Fix.** It is stated by the key that stands for the dropped one, or else as a rule with no key. A return from `depots` finds the dropped key, so calling `set_replication` again mends a table that waits.

**Tests.** `restored_dump_sends_children_to_tablets_after_their_key_was_added_under_another_name`, `children_return_from_the_depots_after_their_key_was_added_under_another_name`, `children_keep_their_scopes_through_a_mode_and_a_dump_after_their_key_was_dropped_for_good`.

**Cost, and what is left.** BOUND-9.
