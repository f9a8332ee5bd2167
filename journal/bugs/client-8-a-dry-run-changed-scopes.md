# CLIENT-8: a dry run changed a tablet's scopes

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** `siding.set_scopes` in the file of rules took effect under `--dry-run`.

**Cause.** The rehearsal relies on a rollback, and those calls commit at once.

**Fix.** A statement that names one is not rehearsed, and the report says so. Refusing it would have broken files that work.

**Tests.** `--case CLIENT-8`.

**Cost.** A mistake in such a call shows only after the copy.

**What is left.** The names are found in the text, so a call through `search_path` or a function that is already on the node is still rehearsed.
