# SQL-26: domain keeps an enum as it was

**How it showed.** `CHECK (VALUE::state IS NOT NULL)` refused a new label and accepted one that had been renamed, and RETURNING showed a default under
its old name.

**Cause.** The stored expressions carry their types, and only a table's were refreshed.

**Fix.** A domain's are refreshed too whenever the catalog is resolved.

**Tests.** The script `ddl/domains_over_changed_enums`.

**Cost.** None.
