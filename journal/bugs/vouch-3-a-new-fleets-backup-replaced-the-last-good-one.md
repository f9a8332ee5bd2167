# VOUCH-3: a new fleet's backup replaced the last good one

Found by an independent model-run test of the operator's tools, by reading, and then shown on a node of 0.7.0.

**How it showed.** A restore failed, and the service founded a fleet on the empty folder. Its nightly backup replaced the old fleet's, and removed its large values.

**Cause.** The command replaced any file.

**Fix.** It reads the header of the file that it would replace, and refuses if that is another fleet's backup.

**Tests.** `backup_of_a_new_fleet_does_not_replace_the_last_good_one`, and the case of YARD-8, which is the same bug found again.

**What is left.** A backup to a pipe or under a new name cannot see the earlier one.
