# PROM-14: a depot's own move of a late row counts as a transaction in two scopes

**How it showed.** A table was given its scopes, and a late row arrived in the global scope. A depot moved it to region 3, and was restored before a node of that region had heard. Other
tablets had the global half of the move, which comes with every batch, so all depots held all of them back until `siding.release`. No client had written across scopes. Seed 1018
of `record.py`, where 464 transactions were held. 737ac3f has it too.

**Cause.** The depot's upkeep (`tables/src/database/upkeep.rs`) moves such a row by an ordinary commit, whose two scopes are parts that need each other (`store/src/write/placer.rs`).

**Why the wait stays.** The global half has erased the row's values on every tablet, so the client's insert is really gone, and the release is what lists that. If that half did not need the other, the row
would be lost unlisted. To list it without an operator would also list every row whose new half is merely late. And to erase only once another node has the new half would mean never, with one depot and no
tablet of that region: every tablet that joins would be sent the row. None of these was built.
A depot that still has the row [keeps it](sync-61-release-of-a-lost-scoping-erased-the-table.md) through the release.
[SYNC-18](sync-18-lost-old-half-of-a-move.md) is the like for a client's move. Its fix does not carry over, since here it is the *new* half that is lost, and that has the only values. The row may be part of a transaction whose
other rows are on the tablets, so to go on unasked would show half of it. Values that their authors had kept aside would not end the wait either: one commit of upkeep moves many authors' rows, and nobody could tell when all are back.

**A second reading** agreed that nothing can go on unasked once the row is gone: a lost half and a late one look the same, and to show the rest would tear a transaction or hide a loss. It did not agree that the loss itself is
beyond a fix. An author that kept the row's values until a second depot or a backup had them could deliver it again. But the same loss meets any row that is moved to a scope which only one depot holds, if that depot is then restored.
A second depot or a backup after the move prevents it.

**Test.** `lost_scoping_of_a_late_row_holds_tablet` demanded that sync go on. It now demands the wait, a false `reached_depot()`, and after a release the tablet's later work and an `incomplete` entry.

## The loss

The [record of moves](sync-310-release-after-the-old-rows-were-collected.md) says which rows a release has given up, but no survivor had their values.

**Fix.** Before a tablet or regional depot answers a roll call, it sets aside a copy of each closed row that it has written (`tables/src/database/moving/spares.rs`). If a release gives that row's move up, it sends the copy to the full depots,
in a hidden row of one of its own scopes. They insert the successor, or merge the copy into the one that they have rescued. So late updates of older rows come back too.

A tablet cannot know when a second depot or a backup has a scope that it lacks, so it keeps a copy for 30 days after the move. To return the copy as a closed row would have shown it on every node, and needed another roll call.

A second reading found that a mate which had joined after the rule would get that hidden row. So it goes only in a scope with no such holder, and otherwise waits, with no time limit, until the node is given one.

**Tests.** `returned_row_does_not_go_by_a_mate_that_never_had_it`, `late_row_is_lost_with_the_only_depot_of_its_new_scope` and `lost_move_takes_two_tablets_updates_and_children`.

**Cost.** An answer reads the closed rows once. For 30 days a tablet's disk has the rows of other scopes that it wrote while they were unscoped.
Cells are not signed, so after such a release altered software on a tablet that once had the table could return false values.

**What is left.** As before, the release only lists the loss if the row has a value over 32 kB that the depot lacks, if its author is gone, or after those 30 days.
Each has an expected failure in `cases_sync_spares.py`. We had thought that a late delete is lost too, but `late_delete_outlasts_the_loss_of_a_move` did not show that.

## Since 0.6.0

The move [waits until the rows are safe](../letting-go-of-a-copy.md), and no spares are made. The three cases that failed now restore the depot's latest backup, and pass (`cases_sync_lost_moves.py`).
The spares that 0.5.0 left are still returned (`former_spares.rs`, `cases_upgrades_spares.py`).
