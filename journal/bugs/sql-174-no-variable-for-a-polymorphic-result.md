# SQL-174: PL/pgSQL's `$0` was refused with misleading errors

**How it showed.** A polymorphic function that assigns to `$0` failed with 42601, and one with `ALIAS FOR $0` with 42704. PostgreSQL has it as a variable of the result's type.

**Cause.** Only parameters are given to a body. The feature is missing, and nothing said so.

**Fix.** It is still missing, but fails with 0A000 and a hint, and [compatibility.md](../../docs/compatibility.md#missing) lists it.

**Test.** The case `polymorphic_function_has_no_variable_for_its_result`, which now expects that error in place of PostgreSQL's answer. It cost nothing.
