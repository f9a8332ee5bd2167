# QUERY-4: stored calls kept a replaced function's old terms

**Found by** an independent model-run test of queries.

**How it showed.** A check let NULL through after its function had ceased to be STRICT, and an aggregate did the opposite.

**Cause.** A stored expression has its own copy of the function.

**Fix.** Strictness is asked of the catalog when an argument is NULL. The first attempt missed the executor, which wraps the session's context.

**Second fix.** A check or domain also kept the default arguments that the function had. The bound form does not say which arguments were left out, which was first taken to need a new format. But the SQL beside it does,
so replacing a function's defaults now binds those expressions again, among the functions that they called.

**Third fix.** The check of the schema after a fork does the same for every function with defaults. An index or a generated column records the defaults along with the body.

**Tests.** `--case QUERY-4`.

**Cost.** One lookup for each call with a NULL. Defaults that 0.4.0 replaced count once the check is created again.
