# SQL-113: the default of a parameter could not call an overload of its function

**How it showed.** `CREATE FUNCTION g(a text, b int DEFAULT g(2))` failed with 54001, although there was a `g(int)`.

**Cause.** Looking a name up binds the defaults of every function that has it, so this one was bound without end.

**Fix.** Within its own defaults, a function is offered without them.

**Test.** The case `default_of_a_parameter_cannot_call_an_overload`.

**Cost.** None.
