# SEC-62: a tablet's trigger moved another scope's row by the input of a generated column

**How it showed.** The table's scope column was generated from a mileage. The trigger changed the mileage of region 2's row, which then went to the tablet's
region.

**Cause.** Only a change of the scope's own column was checked, and that is computed after the triggers.

**Fix.** That column is computed for the check, before and after a limited trigger.

**Test.** The case `trigger_of_a_tablet_cannot_move_a_row_by_a_generated_scope`.

**Cost.** A few more evaluations of the column for each such trigger.
