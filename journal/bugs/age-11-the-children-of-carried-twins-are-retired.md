# AGE-11: the children of twins that were carried leave, and are retired

**Found by** an independent model-run test of ageing.

**How it showed.** One twin was deleted, as the manual says. Two of the open visit's three readings later left, and retiring deleted them.

**Cause.** `first_native` passed over any row that had moved, and a carry is a move. The children followed nobody, and carrying went by whom they follow.

**Fix.** Only a move to another region counts there. Carrying and retiring also find a child's parents by its key, so each of the three changes would have prevented the loss.

**Tests.** `--case AGE-11`.
