# What a backup and a salvage carry over

**Problem.** A backup and a salvage each make a new database of an old one, and each had its own list of what to take along. The depot's records of collected rows were added to the salvage's and not to the backup's.
So a restored depot listed late writes that a delete had seen, or under the wrong kind ([PROM-70](bugs/prom-70-late-update-listed-without-key-or-beaten.md), KNOWN-6, SYNC-600).

**The study's trial** put those records among the history's, in 16 lines, and closed all three cases. It left the two lists apart.

**The rule.** `store/src/own_records.rs` has one list and one loader, and both use them. Comparing the two old lists found two more things that only a salvage kept:

| | what it is for |
| --- | --- |
| The note of collected places | A node deletes anew a collected row that a salvaged peer brings back, and a later salvage tells collected rows from lost ones. |
| The epoch of row ids | New rows sort after old ones although the clock is behind. |

The note is in no snapshot, so a backup reads it first. Read afterwards, it could name a row that the snapshot has alive, and the restored node would later delete that.

| option | against it |
| --- | --- |
| Replicate the records, so that any depot has them | Every collected row would leave a row behind on every depot, with a collection of its own. |
| Back up every key that is not derived | Cuts, footprints and notes describe snapshots that the restored node never had. |
| Copy all at one moment of the salvage | The history must be there before the first new step. The records of collected rows would then judge the peer's copy as if it were late writes, and a lack of room would lose them silently. |

**Not carried.** The number of a replaced database is written anew by each salvage, and not copied. Without it, a restored node trusts no local record that was written under one, which is the safe side.

**What is left.** A backup from before a collection has no record of it, and a record expires after a year. A late write is then listed as unseen.

**Tests.** `a_restore_and_a_salvage_both_keep_every_own_record`, and the case `restores_change_nothing_in_how_late_writes_are_listed`, which draws its rows and restores from the seed.
