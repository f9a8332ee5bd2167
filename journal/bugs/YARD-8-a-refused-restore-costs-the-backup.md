# YARD-8: after a refused restore, the manual's next steps replace the backup with an empty fleet's

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A backup lacks one of its ten large values, so `siding restore` refuses it and suggests `--skip-missing`. The recipe's next line starts the first depot, which founds a new fleet. Its next backup to the usual name replaces the file, and deletes the nine other values. Ten rows were in that backup, and it now has none.

**Cause.** Read, and the control agrees. A restore that is killed leaves `RESTORING`, which stops a start, but one that fails removes it (`backup/src/load.rs:111`). A backup replaces a file, and prunes its directory, without looking at whose that was (`siding/src/backup.rs:127`).

**Open.**

**Tests.** `--case YARD-8`: `refused_restore_leads_to_a_new_fleet_whose_backup_replaces_the_last_one`. Controls: `backup_after_a_restore_that_skipped_a_value_has_the_rows`.
