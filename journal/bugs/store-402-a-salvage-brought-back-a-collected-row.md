# STORE-402, 403, 405 and 407: a salvage brought back a collected row

**How it showed.** In the simulation, `a_salvage_leaves_no_deleted_row_alive` failed at seeds 32090054 and 32090156, two of about 160. Both had passed before rows were in segments,
but the harm falls at a share of the log's length, and so on other writes now. The store without segments fails the same check at seed 32090372, one of 300.

**STORE-402, fixed.** A live set had removed a row, and left its late updates. The damage then uncovered the row's old form. The survey found its root vacant but not the updates, so it passed for live, and the heads covered its delete.
Such a form is now left out if the row also has a grave with no root. The tests are seed 32090054 and `a_lost_file_revives_no_row_that_a_live_set_had_left_late_updates_of`.

**STORE-405, fixed.** If the grave was lost too, the row was still back, as in seed 44000014. A root that a salvage has given a new place can leave that place again, but an author's own leaves only by a collection.
So for a row that never moved, a vacant original root is proof enough. The form's late updates are kept, since it may have their only copy. The store's test is `nor_does_it_if_the_file_has_had_those_late_updates`.

**STORE-403, fixed.** In both other seeds a node had collected a delete, and a salvage then took the delete's lane back. The row stayed gone there, and its root stayed inside a horizon, but no head stood for the delete.
So that node's live sets removed the row from the peers that happened to need one. A peer that was behind no horizon came to the same heads with the row alive, and repair took it to the others.
We had read the first seed as a fault of the root's new place. That only explains why the row came back to the salvaged node, after a loss that was listed.

| option | verdict |
| --- | --- |
| Delete anew every row that the note names | Reasoned. The note has places and no keys, and the rows are gone. |
| Take the root's lane back too | Reasoned. That lane may have millions of rows, and the note may not name the row when it comes again. |
| Let an epitaph beat a root | Reasoned. It changes the merge, helps only rows with late writes, and would make a row that was merely lost stay lost. |
| **Give the scope a head of a new writer, whose one place is inside its horizon** | Chosen. Whoever comes to cover it has had a live set that lacks those rows, as with the delete's own place. It is an ordinary head, so 0.6.0 does the same. |

The head is published with the salvaged ones. To raise the horizon of the salvage's own commit afterwards would have left a moment in which a peer could take that commit with no live set.

**Cost.** Each node of such a scope is sent one live set. It was not timed.

**Tests.** Both seeds, and `a_row_that_a_salvaged_node_has_taken_from_a_mate_does_not_come_back_from_the_depot`, in which both deleted rows came back before the fix.
Of the 600 seeds from 32090000, one failed, for [SETTLE-2](settle-1-a-settled-update-is-listed-without-its-witness.md).

**STORE-407, fixed.** A salvage merges the cells that keep their places first, and then announces the others again. If a row's move is among the first and its root among the others, the row is marked as rootless in between, and that is then taken back.
Two seeds fail for it:

- In 46000207 the take-back beats a true epitaph that another node writes later. Tablets show the deleted row again until the salvaged node has had a live set, and has said so in the next round. The code from before these fixes fails it too.
- In 45000348 the mark stays in a scope that the row has left. A tablet with only that scope takes the row for deleted, and not for moved. No query there would show it either way.

We had thought that this needed a flag through the write path. But a lane that has gone back has no horizon over the root, and [a mark is now inferred only inside one](../witnesses.md). Tests assert that after every merge, and `a_row_that_moves_with_no_root_is_not_marked_outside_a_horizon` shows it. Both seeds are pinned.

**The seeds still find rare cases.** Three sweeps of new seeds, each after the fixes that the one before had called for, failed 4 of 400, 2 of 400 and 2 of 500. Each failure is traced here or on a page that this one links to, or is [SYNC-991](sync-991-a-child-followed-a-half-collected-parent.md), [STORE-406](store-404-a-salvaged-root-shared-its-dot.md) or [SYNC-312's](sync-312-an-open-move-pulls-a-row-back.md).
