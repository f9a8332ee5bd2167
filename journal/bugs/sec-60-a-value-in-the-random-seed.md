# SEC-60: a tablet's trigger could leave a value in the random seed

**How it showed.** As the trigger of another scope's row it called `setseed` with that row's value. Its later code could store `random()`.

**Cause.** `setseed` is declared below the session, so it was not among the functions that keep a value.

**Fix.** It asks the session, and limited code is held to the same as for `set_config`.

**Test.** The case `trigger_of_a_tablet_leaves_no_value_in_the_random_seed`.

**Cost.** None for code that sees only its author's rows. A view could still call it, until the fix of SEC-61.
