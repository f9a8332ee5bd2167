# SCHEMA-21: a domain's check and default kept an enum as it had been

**How it showed.** `CHECK (VALUE::state IS NOT NULL)` refused a new label, and RETURNING showed a default under its old name.

**Cause.** The types inside a table's expressions were brought up to date, but not those inside a domain's.

**Fix.** Their enums are too.

**Test.** `domain_follows_its_enum`. It cost nothing.
