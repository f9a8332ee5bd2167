# CORE-128: undo gave a child to a restored row that had taken its parent's key

- **Found by:** an independent model-run test of [CORE-105](CORE-105-undo-gives-a-child-to-another-parent.md)'s second fix.
- **How it showed:** A bridge's visit came back under a tunnel, unlisted, if the tunnel had itself been through an undo.
- **Cause:** A restored row lost its marks of renumbering, and a child's acknowledgement may have been overwritten since. So no parent whose key an undo had written was judged.
- **Fix:** Every parent is judged. A restored row gets its marks back, and the child's acknowledgement is read from the history. One that names no former holder of the key is left from another key, and is ignored.
- **Not chosen:** A row with no marks, whose key another has held meanwhile, could come back with that as its first key. A late child of the other would then pass for its own. So only its alias tells the undo whose key it was.
- **Test:** `--case CORE-128`, `--case CORE-126` and `renumberings_and_deletes_are_undone_latest_first`.
- **Cost:** Two searches of the history for each foreign key to a table with renumbered rows.
