# CLIENT-8: a dry run changed a tablet's scopes

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** `siding.set_scopes` in the file of rules took effect under `--dry-run`.

**Cause.** The rehearsal relies on a rollback, and those calls commit at once.

**Fix.** The import sets `siding.rehearsal`, under which the node refuses such a call with `2F003`. The statement is then not rehearsed, and the report says so. Refusing the file would have broken some that work.
The first fix searched the text for the functions' names. It missed calls through functions and `search_path`, and caused DRIVER-28.

**Tests.** `--case CLIENT-8`.

**Cost.** A mistake in such a call shows only after the copy.
