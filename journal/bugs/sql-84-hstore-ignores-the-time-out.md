# SQL-84: three operations on `hstore` ignored the time-out

**How it showed.** Taking 300,000 keys from an `hstore` of as many ran on past `statement_timeout`.

**Cause.** As in SQL-23: `- text[]`, `- hstore` and `slice` were quadratic, and never checked for an interrupt.

**Fix.** They use a sorted set.

**Test.** The case `hstore_operators_ignore_statement_timeout`.

**Cost.** None.
