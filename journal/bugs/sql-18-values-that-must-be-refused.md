# SQL-18: values that must be refused

**How it showed.** A function's result skipped the check of a domain over a composite type, and an array literal its domain's NOT NULL. RETURN QUERY
rounded a numeric into an int column. `to_number('4959557.34', '990.00')` gave 495955.

**Cause.** Each made its value without the step that refuses it.

**Fix.** Composite values that PL/pgSQL makes or changes are checked against their domain. RETURN QUERY demands the result's types, as PostgreSQL
does, and RETURN of a row allows only implicit casts. `to_number` fails with 22003.

**Tests.** The case of SQL-18, and the script `procedural/refused_results`.

**Cost.** A RETURN QUERY with a column of another type, such as `varchar` for `text`, used to run and now fails with 42804, as in PostgreSQL.
