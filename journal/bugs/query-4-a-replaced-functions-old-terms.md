# QUERY-4: stored calls kept a replaced function's old terms

**Found by** an independent model-run test of queries.

**How it showed.** A check let NULL through after its function had ceased to be STRICT, and an aggregate did the opposite.

**Cause.** A stored expression has its own copy of the function.

**Fix.** Strictness is asked of the catalog when an argument is NULL. The first attempt missed the executor, which wraps the session's context.

**Tests.** `--case QUERY-4`.

**Cost.** One lookup for each call with a NULL.

**What is left.** A check or domain keeps the default arguments that the function had. The stored form does not say which arguments were defaults, so mending it takes a new format. Its case is expected to fail.
