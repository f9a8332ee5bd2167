# GRANT-4: on a tablet, a materialized view leaked the rows that it leaves out

**Found by** an independent model-run test of roles and policies.

**How it showed.** A condition that fails with a cast quoted the value of a row which neither the table nor the view shows to that login.

**Cause.** A tablet runs such a view's query with its owner's rights, and the reader's conditions were pushed into it.

**Fix.** The view that stands in is a security barrier.

**Tests.** `--case GRANT-4`.

**Cost.** On a tablet, only leakproof conditions narrow that query.
