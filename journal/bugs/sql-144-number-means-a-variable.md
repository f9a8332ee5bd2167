# SQL-144: `$n` in PL/pgSQL could mean a variable that is no parameter

**How it showed.** In a function with one parameter, `$3` read the first declared variable. PostgreSQL fails with 42P02. And `CALL p($1)` failed with 42601 if `p` had an output parameter there.

**Cause.** Parameters and variables are numbered together, and any number was accepted. CALL took only a name as the place for an output.

**Fix.** Where a statement has variables, `$n` must be one of their names. CALL writes to `$n` too.

**Test.** The script `procedural/numbers_mean_only_parameters`. It cost nothing.
