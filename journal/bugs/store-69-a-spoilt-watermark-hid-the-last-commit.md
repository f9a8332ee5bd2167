# STORE-69: a spoilt watermark hid damage to the last commit

**How it showed.** The watermark and the last record of the log were both damaged. The node started without that commit, and listed nothing. STORE-21 had left this.

**Cause.** A watermark that could not be read counted as one that had seen no write.

**Fix.** The note of own heads has a copy of the whole watermark, which then counts. At first it had only the count of writes, so a large commit could still be cut off the list of files unnoticed.

That note is not synced, so it is believed only if the node closed it, or if the machine has not been booted since it was written. Otherwise no witness is left, and a lost commit cannot be told from one that
never happened. The node then lists a loss of unknown rows, and works on. So it does, after a salvage, if the log or the list ends in a spoilt record: one power cut does not tear two writes.

**Tests.** `a_spoilt_last_commit_is_damage_although_the_watermark_is_spoilt_too`, `a_power_cut_hides_no_damage_to_both_the_last_commit_and_the_watermark`,
`a_loss_is_listed_whenever_nothing_tells_whether_the_last_commit_is_there`, `a_large_commit_that_is_cut_off_the_list_is_missed_although_the_watermark_is_spoilt_too`.

**Cost.** A power cut that damages the watermark and nothing else lists a loss that is none. Three more fsyncs for each run, and a new header in `rows/OWN-HEADS`.
A third fsync for each commit would only have moved the limit to three damaged files.

**Reproduced for 0.6.0**, as a limit: `a_loss_is_listed_with_no_witness_of_the_last_commit_although_that_is_there`. `a_loss_is_listed_whenever_nothing_tells_whether_the_last_commit_is_there` has the same files after a commit that really is lost.
