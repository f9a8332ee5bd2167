# DRIVER-7: the feed did not say that a table's old name was gone

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** After a rename, `siding.changes` named only the new table, so a reader kept its copy of the old one for ever.

**Cause.** The history has tables' ids, and the schema only the last name of each.

**Fix.** A step of the history records the names that its schema takes away, and the feed gives each as a table to copy again.

**Tests.** `--case DRIVER-7`. `feed_says_when_a_table_is_to_be_copied_again` had asserted that a renamed schema's old name is missing, which is this bug. It now expects both names, and a second model has agreed.

**Cost.** One byte for each step. Steps of 0.4.0 are read as having no such names.
