# SPUR-1: a backup under a new name lets the next one overwrite the only copy

**Found by** an independent model-run test of the late fixes to repairs, backups and `delivered_through`.

**How it showed.** The only depot loses a table with a day's rows and the record of their backup, and is salvaged. The nightly backup is rightly refused. The operator takes one under another name, which succeeds. The next nightly one then overwrites the old file, which is left with 0 of 3,000 rows, although the loss is still listed. 0.7.0 refuses no backup at all.

**Cause.** Read, and the control agrees. `is_backup_a_loss` (`net/src/fleet/safety/backups.rs`) heeds a loss with no trace only while the record is from before the salvage. Any backup to a new file writes a new record.

**Fix.** The guard no longer asks when the record was made. No file is overwritten while a loss with no trace is listed.

**Tests.** `--case SPUR-1`. The control is in `cases_safety_backups_after_one_under_a_new_name.py`.
