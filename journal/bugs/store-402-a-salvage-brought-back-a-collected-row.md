# STORE-402 and STORE-403: a salvage brought back a collected row

**How it showed.** In the simulation, `a_salvage_leaves_no_deleted_row_alive` failed at seeds 32090054 and 32090156, two of about 160. Both had passed before rows were in segments,
but the harm falls at a share of the log's length, and so on other writes now. The store without segments fails the same check at seed 32090372, one of 300. That one is not traced.

**STORE-402, fixed.** A live set had removed a row, and left its late updates. The damage then uncovered the row's old form. The survey found its root vacant but not the updates, so it passed for live, and the heads covered its delete.
Such a form is now left out if the row also has a grave with no root. The tests are seed 32090054 and `a_lost_file_revives_no_row_that_a_live_set_had_left_late_updates_of`.
If the grave is lost too, the row is still back. A vacant root alone may be proof enough, but a root that a salvage has given a new place can leave that place again.

**STORE-403, open.** At seed 32090156 a node salvaged alone, and gave a row's root a new place, while the row's author deleted and collected it. The author was then mended from that node, and had the row again.
Later the root was back at its first place on every node. A live set removed it from the others but not from the first node, which then passed it on again. Our reading is that this node's heads already covered the delete.
