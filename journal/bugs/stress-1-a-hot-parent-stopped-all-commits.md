# STRESS-1: a row with 3M children stopped all commits after a merge

**How it showed.** A tablet and a depot's client updated other columns of one parent. Some seconds after the merge, a one-row insert into another table took 12.7 s, and the depot grew to 730 MB.

**Cause.** Two. A merge stages a row anew if a commit has written it meanwhile, by taking all of its keys away and writing them again. The first step noted a lost parent, which made each child a suspect.
And the checker stored all suspects in one commit, whose local keys are written under the commit lock.

**Fix.** Taking the keys away makes no notes. The notes are those of the real change, from the stored row to the new one. To ask in the checker whether the parent is still there would not do:
another row may have taken its key, and its children must then be looked at.

A parent that really is deleted still has 3M suspects. So the checker writes and deletes them 1,024 at a time (`tables/src/portions.rs`), and clears its notes last. A large transaction's own local keys, of which there
can be one for each row, are now staged with its rows before it takes the lock.

**Result.** No commit over 0.5 s, 131 MB, and 3 s of CPU time where it was 24. One run each, on a busy machine.

**Test.** `hot_parent_in_a_merge_stops_all_commits`, and `deleted_parent_of_a_million_stops_all_commits`, whose slowest commit took 0.16 s. Both time commits, and are therefore run by hand.
