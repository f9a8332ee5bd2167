# WARDEN-9: a merged row's check read every table

Found by an independent model-run check of [roles](../roles.md), before their release.

**How it showed.** A login's check called a function that read a table which the login may not read, but only for values that no single write had. After a merge, the rows in `siding.conflicts` told the first letter of a value there.

**Cause.** The judge of merged rows ran as the administrator. Only defaults ran as the table's owner.

**Fix.** A check that reads tables is judged with the rights of its table's owner.

**Tests.** `check_of_a_merged_row_reads_only_what_its_owner_may`.
