# SEC-25: a writer's overload of `format` made it a superuser

**How it showed.** An administrator's procedure ran `EXECUTE format('CREATE ROLE %I', name)`. A writer created `format(text, text)`, which returned
`ALTER ROLE app SUPERUSER`, and the next call of the procedure executed that.

**Cause.** The overload matches better than the built-in function, as in PostgreSQL, where only trusted roles may create functions in `public`. It ran as
foreign code (SEC-7), but its result was executed as the administrator's own.

**Fix.** Once the client's own code has called another's function that has a built-in one's name, the transaction can change neither roles nor the fleet.

**Test.** The case `overload_chooses_what_an_administrator_executes`.

**Cost, and what is left.** An honest overload has the same effect, and the error says what to do. Functions of other names were SEC-30.
One that commits between making the text and executing it is refused too: see `overload_chooses_what_a_procedure_executes_after_a_commit`.
