# STRESS-3: a busy row that had once changed its scope stalled commits in every large merge

**How it showed.** Clients kept updating a parent of 1M rows while another table was merged. Unrelated commits took up to 6.2 s on a busy machine, and three merges 68 s.

**Cause.** A merge catches up with each row that was written meanwhile, and read all children of any that had ever moved. It did so in each round, the last under the commit lock.

**Fix.** It reads them only if the row's location or its fragments differ from what the merge last had. Two more of the kind were found by reading:

- A commit can really move a parent in the last moment, and be small, since the children are all in the merge. The last round now counts them, and gives the lock back while over 512 follow.
- A row that got another parent within one scope was sized as a small commit, and then had its children read in the group commit. They now count towards its size.

**Result.** No commit over 0.5 s, and the three merges took 6 s. One run each; the old one shared its cores with other cases.

**Tests.** `hot_parent_that_once_moved_stops_commits_in_every_merge`, by hand, and `commits_pass_a_merge_whose_rows_have_their_parent_moved_at_the_last_moment`.

**What is left.** These still grow under the lock. None loses anything. `commits_pass_a_merge_whose_rows_have_their_parent_moved_again_and_again` shows the second, and is expected to fail. The others are by reading.

- A small commit that moves a parent is sized before it queues. If a merge lands that parent's children in between, they follow it in the group commit.
- The last round keeps the lock at its sixth attempt, or a client that moves such a parent to and fro could keep a merge out for ever. Its count reads the keys of all staged children of a row that has just moved.
- Heads are written under the lock, so a first copy holds it in proportion to its lanes.
