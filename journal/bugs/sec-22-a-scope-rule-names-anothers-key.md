# SEC-22: a scope rule that named another table's foreign key panicked the merge

**How it showed.** The fuzzer `definitions` found an index out of bounds. It takes a damaged or forged definition.

**Cause.** The key's columns were looked up in its own table, and then used as positions in this one.

**Fix.** Such a key counts as lost.

**Tests.** `definitions_under_other_oids`, among the fuzzers' tests.

**Cost, and what is left.** Nothing.
