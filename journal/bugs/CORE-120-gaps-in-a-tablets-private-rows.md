# CORE-120 to 122: gaps in the rows that a tablet keeps private

- **Found by:** an independent model-run test of LIMIT-4's fix.
- **CORE-120:** The audit row of a cascaded delete went to the tablet's first scope, since the parent was gone. It now goes by the parent as the transaction found it.
- **CORE-121:** A copy of an uncommitted private row, or out of a tablet's local table, reached every node. Both now count as private.
- **CORE-122:** A later foreign key left other scopes with orphans. It is now refused, and so is a child of a private row that arrives after it. 0.6.0 sent that row to every node.
- **Test:** `cases_security_escaping_copies.py`.
- **Cost:** Harmless values that a tablet copies from a local table stay in its scope too, until the target has a mode.
