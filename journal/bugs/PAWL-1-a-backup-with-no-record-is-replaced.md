# PAWL-1: a salvaged depot's backup replaces the only copy once the last one's record is gone

**Found by** an independent model-run test of the fixes to what counts as safe.

**How it showed.** A tablet is wiped on the word of the only depot's backup. Damage later takes a tenth of its rows from the depot. The nightly backup, which `docs/backups.md` says fails, succeeds, and the file is left with 89,952 of 100,000 rows. That happens (a) if the depot has been restored from that backup and has taken none since, (b) if any other tablet's loss in the scope was listed when the last backup was taken, although that backup has all of the wiped tablet's rows, and (c) if the damage takes the record too. That needs one fault only: a lost or truncated table, or an emptied log, that had a day's rows and the record of their backup. The file is then left with 0 of 3,000 rows, although the depot lists a loss of unknown extent. 0.7.0 refuses no backup at all.

**Cause.** Read, and the controls agree. `is_backup_a_loss` (`net/src/fleet/safety/backups.rs`) reads the record that vouching reads, and takes a missing one for an empty backup. That record "may say too little", which is safe for vouching and unsafe here. `forget_backup` empties it at a restore, `record_backup` deletes each scope that has a hole, and it lives in the database that was damaged. An entry that names no places refuses nothing.

**Fix.** The record always has all of the backup's heads, and beside them what it lacks. A voucher subtracts that generously, and the guard exactly. A restore records the heads that it has loaded, for the guard alone.

For (c), a node that lists a loss with no trace overwrites no file until the entry is dismissed. At first it trusted a record from after the salvage, which was SPUR-1.

A backup under a new name or into a pipe still succeeded in (c), and a script then replaced the old one with it. To refuse it would leave a salvaged depot's new work with no backup until the operator has given the old rows up. So it is written whole, counts as no second copy, and the command fails, as it does for a missing large value.

**Tests.** `--case PAWL-1`. The controls are in `cases_safety_backups_without_a_record.py`.
