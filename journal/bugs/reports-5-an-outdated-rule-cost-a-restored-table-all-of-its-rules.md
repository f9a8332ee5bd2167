# REPORTS-5: an outdated rule cost a restored table all of its rules

Found by an independent model-run test that began from other projects' bug reports.

**How it showed.** After `unset_scope`, or a change of the time column's type, the table's label failed in a restore. Every tablet then got its rows.

**Cause.** The label had a retention rule that `set_retention` refuses, and a label is applied whole or not at all.

**Fix.** A dump asks the same check as the call, and leaves out a rule that has no effect, with a warning. [The check of meanings](../stored-meanings.md) refuses to drop a type that a rule names. A label that still fails leaves its table on the depots.

**Tests.** `restored_table_stays_private_if_a_migration_has_outdated_its_retention_rule`, `table_whose_label_fails_in_a_restore_goes_to_no_tablet`.
