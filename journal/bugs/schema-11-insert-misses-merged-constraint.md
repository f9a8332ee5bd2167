# SCHEMA-11: a node did not list its own rows that broke a constraint which arrived during their transaction

**Cause.** A commit keeps notes for the checker if there was a merge after its first check. An insert into a table with no key checked nothing.

**Fix.** That moment is now the transaction's first lock for writing.

**Test.** `open_insert_misses_merged_constraint`. It cost nothing.
