# LEDGE-1: a late row gets no serial once the column's author has lost its rights

- **Found by:** an independent model-run test of the fixes for offline work beside migrations.
- **How it shows:** A role adds a `serial` or identity column. Then the table gets another owner, or the role leaves the owner's group. A late row has NULL in that `NOT NULL` column, and is listed.
- **Cause:** `default_value` in `unattended.rs` runs as the author for as long as that role exists, and never tries the table's owner.
- **Fix:** If the author is denied, the table's owner is tried. 0.7.0 fills the column. It came with the fix of GRANT-10.
- **Test:** `--case LEDGE-1`.
