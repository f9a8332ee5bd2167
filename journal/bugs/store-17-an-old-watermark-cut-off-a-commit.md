# STORE-17: after a power cut, damage to the newest large commit went unnoticed

**How it showed.** The watermark was out of date, as after a power cut, and the file of a commit of 5,000 rows was gone. The node started without that commit and listed nothing.
So it did if the commit's record in the list of files was damaged, which STORE-4 had left.

**Cause.** The fix of STORE-3 took any ingestion beyond the watermark whose files are missing for one that had failed, and cut it off the list. The watermark was never synced.

**Fix.** The watermark says when an ingestion is under way, and only then is anything cut off. It and the spare list are synced before an ingested commit is acknowledged.

**Tests.** `stale_watermark_hides_a_deleted_file`, `power_cut_hides_damage_to_the_list_of_files`.

**Cost.** Two more fsyncs for each ingested commit or merge. The watermark has one more byte. If the power goes just after a failed fsync, the node may take that for damage, and need a peer's copy.

Small commits were left to [STORE-21](store-21-power-cut-hid-a-damaged-last-record.md).
