# LEFT-1: the history was dropped on a tight disk, or by a wrong date

- **Found by:** a model-run reading of the journal and the manual.
- **How it showed:** A `DELETE` on a nearly full disk left no trace of a tablet's unseen row. One start with the clock 31 days ahead erased the history.
- **Cause:** The history never failed a commit, and went by the node's own clock.
- **Fix:** On a depot with peers, what a client replaces may take room that other entries may not, and else the commit fails with `53100`. In a fleet, the history and the records of copies expire only by a time that a peer confirms.
- **Test:** `cases_history_keeping.py`.
- **Cost:** A very large `DROP`, `DELETE` or `UPDATE` on such a depot needs batches, a higher `--history-mb`, or `--history-days 0`. A node that has met no peer since it started keeps its history up to its size limit.
- **A node with no peers** has a second witness too: its running time. The time that it believes gains at most four days for each day that it runs, so a wrong date takes a week of running to erase today's entries. One that runs under six hours a day keeps its history for longer, within the limit on size. `history_expires_and_can_be_switched_off` had the very steps of `wrong_date_erases_the_history_of_a_node_with_no_peers` and demanded the loss, so it got a peer's clock, as did two tests of the store. A second model agreed.
- **Changed case:** `copy_counts_for_ever` let 31 days pass on the depot's clock alone. They now pass on both, and its old steps are `wrong_date_on_the_depot_does_not_age_a_copy`.
  `feed_refuses_a_position_that_it_cannot_go_on_from` got a peer's clock likewise. A second model agreed to both.
