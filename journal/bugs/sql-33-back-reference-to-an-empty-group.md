# SQL-33: a back reference to an empty group (open)

**How it shows.** `'a' ~ '($)*\1'` and `'a' ~ '$()|^\1'` are true here, and false in PostgreSQL.

**Cause.** Siding lets a group that matched no text count for a back reference in some places where PostgreSQL does not. PostgreSQL's answers follow from how
its matcher is built, and no short rule for them was found.

**Fix.** None was tried.

**Tests.** The case `back_reference_to_an_empty_group_matches` is expected to fail.
