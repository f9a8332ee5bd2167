# SEC-114: a tablet's code stored how many rows all scopes have

**How it showed.** On a depot, its function ran `INSERT INTO loot SELECT count(*) FROM defects`. With any condition that was refused.

**Cause.** The count of a whole table is known without a scan, and only scans put rows to the limits.

**Fix.** For limited code the table is scanned all the same.

**Test.** The case `code_of_a_tablet_stores_the_count_of_all_scopes`.

**Cost.** That scan.
