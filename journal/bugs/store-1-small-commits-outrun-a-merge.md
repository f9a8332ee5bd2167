# STORE-1: small commits outran a merge, which then stalled other transactions

**How it showed.** Two clients updated 500 rows at a time in a table of which 100,000 rows were being merged. A 600-row insert into another table took 15 to 25 s.

**Cause.** Only medium commits were held back while a merge caught up, whatever their table. Small ones wrote faster than a round took them in. After six rounds
the merge took the medium commits' turn, however much was left, and ran six more.

**Fix.** Every small or medium change to one of the merge's tables pauses first, for a time in proportion to its rows (`write/brake.rs`). The pauses grow fourfold after each round
that has not halved what is left, and end with the merge. The merge takes the medium turn only when it expects to be done in 100 ms. If the commit that it waited
for has left more than that, it gives the turn back.

**Tests.** `medium_commits_to_another_table_pass_a_merge_that_is_catching_up` asserts what waits for what. `small_commits_outrun_merge_and_stall_others` measures time, and is run by hand.

**Cost.** Steady writers of the merge's tables are slower while it catches up. After five rounds that do not gain, so are the writers of other tables.
