# MERGE-2: a drop after a copy erased a late addition or losing value

- **Found by:** an independent model-run test of merges.
- **How it showed:** A tablet's -30 arrived between a depot's copy and its later `DROP`. If the depot had added to the row too, the -30 was in no copy and no list.
- **Cause:** Only each column's winner was compared with the copy's version vector. All other tallies and losing values counted as seen.
- **Fix:** One test, `Authors::is_unseen`, judges winners and rivals.
- **Test:** `drop_of_a_copied_sum_erases_a_late_addition` and the two cases after it.
- **Cost:** A lost update that came after a copy now outlives the drop of its table. `transcripts/lost_updates.sql` had expected one to go.
