# SQL-77: attempts repeated a function's effects

**How it showed.** A view's column called a STABLE function that logs through a volatile one. Under a sort or a join it logged twice for some rows, and also for
rows whose column was never read. `nextval` and advisory locks did the same.

**Cause.** SQL-34's fix attempts such a column for every row, and once more if it is NULL. Only the writes of a failed attempt were undone.

**Fix.** An attempt is stopped before it writes, locks a row, runs a command such as SET or calls a volatile function of the session's, and no handler catches
that. The statement then attempts no more functions or subqueries: they are computed where they are used. Any error of a function is now put off, whatever its
class, unless the statement has been cancelled.

**Test.** The script `queries/attempts_have_no_effects`.

**Cost.** Such a statement keeps the long values that those columns read. So does a column that reads a query of WITH which calls a function of the user's.

**What is left.** Notices can still repeat. PostgreSQL does not promise how often it calls a STABLE function.
