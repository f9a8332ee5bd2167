# DESIGN-3: a row that moved over a depot's hole lost its late update

**Found by** a model-run review of the design, which predicted it by reading.

**How it showed.** A depot had lost a row. A tablet moved that row, and an offline delete then arrived. The update that the delete had never seen was erased on every node.

**Cause.** That of [STORE-408](store-408-a-salvages-mark-erased-a-late-update.md), with the root missing for a hole. The depot marked the row as collected, with all values as seen, and then believed its own mark.

**Fix.** No mark is inferred over a hole, and an inferred mark never erases. See [witnesses](../witnesses.md).

**Tests.** `late_update_is_listed_if_its_row_moves_while_the_depot_has_a_hole_there`, and `a_row_that_moves_over_a_hole_still_shows_in_its_new_scope` in the store's tests.
