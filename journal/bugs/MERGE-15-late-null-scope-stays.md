# MERGE-15: a late row with a NULL scope stayed in its former scope

- **Found by:** an independent model-run test of merges.
- **How it showed:** It never reached other scopes' tablets, and was not listed.
- **Cause:** A NULL never counted as misplaced.
- **Fix:** A full depot moves it to every node, unless the NULL only stands in for a value that does not fit or is yet to be filled in.
- **Test:** `late_row_with_a_null_scope_stays_in_the_scope_of_the_former_rule`.
- **Cost:** For the rows that 0.4.0 has left so, a full depot scans such tables once, in the background. `upgrade_moves_a_row_that_was_left_in_its_former_scope` shows that, with 0.4.0's binary.
