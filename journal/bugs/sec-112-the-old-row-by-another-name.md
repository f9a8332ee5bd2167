# SEC-112: a tablet's trigger read what a move had left behind, without naming `OLD`

**How it showed.** As [SEC-57](sec-57-a-trigger-keeps-what-a-move-left-behind.md). The function read the old row as `$2`, or the trigger's `WHEN` passed it to another function.

**Cause.** That fix looked for the word only in the function's body, and trusted a trigger that lacked it.

**Fix.** The condition counts too. A trigger that has the word in neither is given NULL for such an old row, so it does not matter how else it might spell it.

**Test.** The case `trigger_of_a_tablet_reads_what_a_move_leaves_behind_without_naming_it`.

**Cost.** SEC-57's cost now also falls on a trigger whose condition uses `OLD`.
