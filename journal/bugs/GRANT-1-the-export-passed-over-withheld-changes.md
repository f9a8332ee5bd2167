# GRANT-1: the export passed over changes that its login could not read

**Found by** an independent model-run test of roles and policies.

**How it showed.** `SELECT` was revoked from the export's login for a while. Each run said that PostgreSQL was up to date, and the changes of that time never came.

**Cause.** The feed left out an unreadable table while the position moved on, and nothing remembered that.

**Fix.** A position lists the tables that its reader could not read whole. The feed asks for a copy of each once the reader may have it. The export fails while its login cannot read a table.

Two other ways were dropped. To have every change of rights ask for copies would copy everything at each `CREATE TABLE`, and would miss a node's own roles, which are in no history. A hash of the reader's rights cannot say which table has changed.

**Tests.** `--case GRANT-1`.

**Cost.** A table under a policy is copied after every change on the depot, and not only after its own, since a policy can read anything. A position grows by up to nine characters for each such table.

**What is left.** A position of 0.7.0 does not say what was withheld. The changelog tells how to copy again.
