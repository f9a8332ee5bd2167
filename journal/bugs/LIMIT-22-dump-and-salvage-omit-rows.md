# LIMIT-22: a dump lacked hidden rows, and a salvage did not count local ones

- **Found by:** a model-run review of the documented limits.
- **How it showed:** `pg_dump` said nothing of the rows that it left out. A salvage that lost 64 local rows reported 0.
- **Cause:** A dump reads as any query does. Local rows have no items to count.
- **Fix:** A transaction that reads the security labels under `row_security = off`, as `pg_dump` does, then gets the hidden rows after the others. A salvage compares each local table with its stored count of rows.
- **Not chosen:** A warning at `LOCK TABLE` was built first. `pg_dump` printed nothing of it. Showing them to every dump came next, and broke the documented restore with no labels.
- **Test:** `dump_silently_leaves_out_a_row_that_is_set_aside`, `restored_dump_hides_and_lists_the_same_rows`, `salvage_does_not_count_lost_local_rows`.
- **Cost:** A dump with no labels still lacks them, and says nothing.
