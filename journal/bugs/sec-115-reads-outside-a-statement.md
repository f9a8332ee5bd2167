# SEC-115: a tablet's function stored an argument that was read outside any statement

**How it showed.** As [SEC-59](sec-59-an-argument-from-a-depots-function.md), where the depot's function was `RETURN (SELECT ...)` in PL/pgSQL. The same happened if it was called in an argument of `EXECUTE`,
or by a cursor before another statement ran.

**Cause.** That fix looked only at the plans of statements, and not at those of expressions. And it forgot what was read whenever a client's plan started.

**Fix.** Expressions count too. What was read is forgotten when a client's statement begins, unless a cursor is under way.

**Test.** The case `function_of_a_tablet_stores_what_was_read_outside_a_statement`.

**Cost.** A look at the plan of each expression in PL/pgSQL. While a cursor is under way, a function's scoped read counts for later statements too.
