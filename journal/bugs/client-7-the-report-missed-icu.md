# CLIENT-7: the import's report missed ICU and the search configuration

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** Searches and comparisons differed after an import whose report was silent.

**Cause.** It read only `datcollate`, and lacked the setting.

**Fix.** It reads the provider too, and compares the setting with the node's default, which is not PostgreSQL's built-in one.

**Tests.** `--case CLIENT-7`.

**Cost.** None that was noticed.
