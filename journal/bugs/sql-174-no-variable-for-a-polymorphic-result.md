# SQL-174: PL/pgSQL has no `$0` (open)

**How it shows.** A polymorphic function that assigns to `$0` cannot be created (42601), nor can one with `ALIAS FOR $0` (42704). PostgreSQL has it as a variable of the result's type.

**Cause.** Only parameters are given to a body, and the binder takes `$n` for the variable at position n - 1.

**Fix.** None has been tried. It is a missing feature, and is refused with nothing changed. The function would be given one more variable, and the binder would have to find `$n` by name.

**Test.** `polymorphic_function_has_no_variable_for_its_result` is expected to fail.
