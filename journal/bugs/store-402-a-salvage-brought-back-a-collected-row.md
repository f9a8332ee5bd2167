# STORE-402 and STORE-403: a salvage brought back a collected row

**How it showed.** In the simulation, `a_salvage_leaves_no_deleted_row_alive` failed at seeds 32090054 and 32090156, two of about 160. Both had passed before rows were in segments,
but the harm falls at a share of the log's length, and so on other writes now. The store without segments fails the same check at seed 32090372, one of 300.

**STORE-402, fixed.** A live set had removed a row, and left its late updates. The damage then uncovered the row's old form. The survey found its root vacant but not the updates, so it passed for live, and the heads covered its delete.
Such a form is now left out if the row also has a grave with no root. The tests are seed 32090054 and `a_lost_file_revives_no_row_that_a_live_set_had_left_late_updates_of`.
If the grave is lost too, the row is still back. A vacant root alone may be proof enough, but a root that a salvage has given a new place can leave that place again.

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
