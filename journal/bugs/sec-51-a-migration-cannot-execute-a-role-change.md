# SEC-51: a migration could not `EXECUTE` a change of roles after it had called an application's function

**How it showed.** In one transaction, an administrator called a writer's function and later sent `DO $$ BEGIN EXECUTE format('CREATE ROLE %I', ...); END $$`. The block
failed with `42501`. It had worked before the fix of SEC-30.

**Cause.** That fix distrusted every text that the rest of the transaction executes.

**Fix.** A block that the client sends has no arguments, so no earlier call can have chosen its text. It starts afresh. A block within a block does not.

**Test.** The case `migration_executes_role_changes_after_calling_an_applications_function`.

**Cost.** None. A block that executes a text from a table or a setting trusts whoever may write that, as in PostgreSQL.
