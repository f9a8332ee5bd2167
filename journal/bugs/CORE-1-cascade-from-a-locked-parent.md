# CORE-1: a cascade from a locked parent destroyed a new child

- **Found by:** an independent model-run test of the core.
- **How it showed:** A client locked a parent, counted no children, and deleted it. A tablet's child that had merged in between was in no table and no list.
- **Cause:** A lock protected only the locked row's own cells.
- **Fix:** What a peer has written to a table since a row of an ancestor was locked is late for a delete, and so is listed.
- **Test:** `child_that_passes_its_parents_lock_is_kept_or_listed`.
- **Cost:** It goes by tables, so a late write under another parent is listed too if the transaction deletes it.
