# LIMIT-16: a restore of the only full depot ended archived entries

- **Found by:** a model-run reading of the journal and the manual.
- **How it showed:** An entry was in the backup, was archived, and its row was deleted and collected. After the restore it was in no list.
- **Cause:** Absence counted as an end, in two ways. The depot dropped the collected row with its entry. Or it archived the entry first, and a tablet that had forgotten the first stub called the second stale, as in the rest of PROM-304.
- **Fix:** A full depot archives the entries of over 30 days in a row that vanishes. Other nodes keep a receipt for each stub (`write/stub_receipts.rs`), and call none stale that they have had. The receipts alone were tried first, and the case failed alike. They were first written by the checker, which can be late, and are now written with the stub.
- **Test:** `backup_of_two_days_ago_loses_an_archived_entry`, `entry_that_is_archived_again_outlasts_its_collected_row`.
- **Cost:** A node keeps about 45 bytes for each archived value, for good. After a restore, an old entry that a delete had ended can be listed again.
- **Changed cases:** three in `cases_lost_updates.py` demanded this loss as a step on their way, until a second depot came back. They now demand that the entry stays listed there.
  A second model agreed.
