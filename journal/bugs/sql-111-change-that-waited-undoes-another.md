# SQL-111: a change of a function or a view undid the one that it had waited for

**How it showed.** One session replaced a function's body, and another's `ALTER FUNCTION ... STABLE` waited for it. Both succeeded, and the old body was back.
A `CREATE OR REPLACE VIEW` that had waited for a rename took the view or its column back to the old name.

**Cause.** As in [ENGINE-11](engine-11-alter-domain-undoes-another.md), the definition was read before its lock was taken.

**Fix.** It is read again after the wait. All pairs of 93 statements of DDL and writes were run in this way, and no other undid one that it had waited for.

**Test.** The case `change_of_a_function_or_a_view_that_waited_undoes_the_other_one`.

**Cost.** None.
