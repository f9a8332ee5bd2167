# DEFAULT-2: a restored dump had no scopes

**How it showed.** A fleet that was founded on a `pg_dump` gave every tablet every row.

**Cause.** The rules were in no catalog that `pg_dump` reads. The manual asked for `siding.dump_rules()` beside it, and nothing noticed if that was forgotten.

**Fix.** They are security labels: see [private copies](../private-copies.md#the-form-of-a-label).

**Tests.** `restored_dump_has_no_scopes`, and the rest of `cases_security_dumps.py`.

**What is left.** A dump of an earlier release has no labels. No fix can supply them: its statements are those of a dump of a database that never had rules.
