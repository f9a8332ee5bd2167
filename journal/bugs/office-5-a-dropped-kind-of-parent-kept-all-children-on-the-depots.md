# OFFICE-5: a dropped kind of parent kept all children on the depots

Found by an independent model-run test that moved a Django application to Siding.

**How it showed.** A restored table with a type column waited for a parent that had been dropped.

**Cause.** The label named it.

**Fix.** The label leaves it out, if another parent is left.

**Tests.** `restored_dump_sends_children_to_tablets_after_one_of_their_kinds_of_parent_was_dropped`.
