# CORE-110: `ON DELETE SET NULL` detached a child that had passed its parent's lock

- **Found by:** an independent model-run test of the core.
- **How it showed:** A client locked a parent, saw no children, and deleted it. A peer's child lost its key, and nothing was listed.
- **Cause:** CORE-1's fix covered only actions that delete.
- **Fix:** The statement fails with `40001`. An entry was not possible: a value that came with its insert is no update that could be lost.
- **Cost:** A retry. As for CORE-1, a lock of any row of the parent's table counts.
- **Test:** `cases_transactions_detached_children.py`.
