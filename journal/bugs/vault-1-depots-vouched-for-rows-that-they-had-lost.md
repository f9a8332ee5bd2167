# VAULT-1: depots vouched for rows that they had lost

Found by an independent model-run test of the operator's tools.

**How it showed.** A fifth of a depot's segment was spoilt while a tablet was away. When the tablet returned, `is_safe()` was true at once, and its wipe took 20,160 rows. A backup from the time of the hole counted too, so ageing did the same with no operator.

**Cause.** A salvage keeps its heads over lost rows and passes them on. Vouchers and the record of a backup went by heads alone.

**Fix.** [A head is no proof of rows](../holes-and-vouchers.md): a depot with a hole in a scope vouches for nothing there, and its backup's record leaves that scope out. A record that 0.7.0 has written does not count in a fleet that has had a loss.

**Tests.** The four cases of VAULT-1 in `cases_salvage_holes.py`, `cases_safety_holes.py`, and `tablets_are_destroyed_as_soon_as_they_are_safe`.

**Cost.** Wipes, ageing, drops and first moves wait in such a scope until the rows are back or the entry is dismissed, and then for a backup if there is one depot.

**What is left.** A depot of 0.7.0 still vouches by its heads. If the damaged node runs 0.7.0, a second depot counts from the moment that the entry goes, and not from its own repair.
