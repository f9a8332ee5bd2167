# PHOTO-7: a backup omitted attachments whose scope was dropped

**How it showed.** A tablet had the only copy of a photograph whose scope it had lost. After a restore it was gone, and `reached_depot()` was true.

**Cause.** A backup had only the values that rows referred to.

**Fix.** It also has the values that are kept without a row, with their keep files, and those that strict transactions in doubt hold.

**Tests.** `backup_omits_attachments_of_a_dropped_scope`. Nothing tests the strict ones.

**Cost, and what is left.** The backup format has a new record.
