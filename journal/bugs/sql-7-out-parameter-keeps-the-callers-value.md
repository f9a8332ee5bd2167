# SQL-7: out parameter keeps the callers value

**How it showed.** In a loop, `CALL inspect(i, problem)` returned the last round's answer whenever the procedure assigned none.

**Cause.** CALL passes a value for every parameter, and it was kept. In a procedure in SQL it also took up a number, so `$1` could be the wrong
argument.

**Fix.** A body is given only the inputs.

**Tests.** The case of SQL-7, and the script `procedural/out_parameters`.

**Cost.** None.
