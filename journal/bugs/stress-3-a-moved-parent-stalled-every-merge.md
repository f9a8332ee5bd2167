# STRESS-3: a busy row that had once changed its scope stalled commits in every large merge

**How it showed.** Clients kept updating a parent of 1M rows while another table was merged. Unrelated commits took up to 6.2 s on a busy machine, and three merges 68 s.

**Cause.** A merge catches up with each row that was written meanwhile, and read all children of any that had ever moved. It did so in each round, the last under the commit lock.

**Fix.** It reads them only if the row's location or its fragments differ from what the merge last had. Two more of the kind were found by reading:

- A commit can really move a parent in the last moment, and be small, since the children are all in the merge. The last round now counts them, and gives the lock back while over 512 follow.
- A row that got another parent within one scope was sized as a small commit, and then had its children read in the group commit. They now count towards its size.

**Result.** No commit over 0.5 s, and the three merges took 6 s. One run each; the old one shared its cores with other cases.

**Tests.** `hot_parent_that_once_moved_stops_commits_in_every_merge`, by hand, and `commits_pass_a_merge_whose_rows_have_their_parent_moved_at_the_last_moment`.

**Later.** Two more were closed with [the rule of the commit lock](../commit-lock.md).

- A small commit that moved a parent was sized before it queued, and children that a merge landed in between followed it in the group. It now leaves the group
  (`a_move_leaves_its_group_if_a_merge_has_just_brought_many_children`).
- The last round kept the lock at its sixth attempt, so a client that moved a parent to and fro stopped everybody. From the second attempt on, small changes that
  move rows now wait for the merge instead, and all others pass (`other_commits_pass_a_merge_whose_rows_have_their_parent_moved_again_and_again`).

**What is left.** None of it loses anything.

- The mover itself waits, and so does any other move. `commits_pass_a_merge_whose_rows_have_their_parent_moved_again_and_again` shows that, and is expected to fail.
  A merge shows its children with their parent, so either the mover waits or the merge never lands. A timed pause would let the test pass, but would
  prove no end to the merge, and was not built.
- The last round's count reads the keys of all staged children of a row that has just moved.
- Heads are written under the lock, so a first copy holds it in proportion to its lanes.
