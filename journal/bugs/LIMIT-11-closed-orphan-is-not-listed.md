# LIMIT-11: an orphan stayed on every node, unlisted

- **Found by:** a model-run reading of the journal and the manual.
- **How it showed:** A rule with no foreign key closed a row whose parent was missing, and it never moved.
- **Cause:** Without a foreign key, a missing parent was no conflict.
- **Fix:** A full depot lists such a row while it is closed.
- **Cost:** None.
- **Test:** `orphan_that_a_rule_without_a_key_leaves_on_every_node_is_listed`.
