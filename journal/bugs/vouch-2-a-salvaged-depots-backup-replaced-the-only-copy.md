# VOUCH-2: a salvaged depot's backup replaced the only copy of its lost rows

Found by a model's reading of the code while it fixed [VAULT-1](vault-1-depots-vouched-for-rows-that-they-had-lost.md), and then shown on real nodes of 0.7.0.

**How it showed.** A tablet was wiped on the word of the only depot and its backup. The depot was then damaged and salvaged, and its nightly backup replaced the one file that had the lost rows. That is one fault.

**Cause.** Nothing compared a backup with the one whose place it takes.

**Fix.** The node refuses a backup while it lacks writes that the record of its latest one covers. A restore, a repair or a dismissal ends that.

**Tests.** `backup_of_a_salvaged_depot_does_not_replace_the_only_copy_of_its_lost_rows` and `salvaged_depot_is_backed_up_again_once_its_loss_is_dismissed`.

**Cost.** Such a depot gets no new backup under any name until then. A backup under another name would be called the latest, and the manual lets the earlier one go then.

**What is left.** The check needs the record, so it misses a backup to a pipe, and damage that takes the record too.
