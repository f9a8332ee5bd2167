# STORE-69: a spoilt watermark hid damage to the last commit

**How it showed.** The watermark and the last record of the log were both damaged. The node started without that commit, and listed nothing. STORE-21 had left this.

**Cause.** A watermark that could not be read counted as one that had seen no write.

**Fix.** The count is then taken from the note of own heads, which has it too.

**Test.** `a_spoilt_last_commit_is_damage_although_the_watermark_is_spoilt_too`.

**Cost.** None.

**What is left.** That note is not synced, so a power cut at the same time can still hide the commit. `a_power_cut_hides_no_damage_to_both_the_last_commit_and_the_watermark` is expected to fail.
A third fsync for each commit would only move the limit to three damaged files.
