# MERGE-6: a tablet gave a row to every node through a new parent

**Found by** an independent model-run test of merges.

**How it showed.** It gave a scoped child a new parent, and then set that parent's scope to NULL.

**Cause.** Only statements were checked, and a new row may have a NULL scope.

**Fix.** The commit checks where each written row ends up.

**Tests.** `--case MERGE-6`.

**Cost.** None measured.
