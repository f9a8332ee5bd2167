# DRIVER-407: a check was imported before the rows that it reads

**Found by** an independent model-run test of the import.

**How it showed.** A check whose function reads another table passed the rehearsal, and failed the import half way.

**Cause.** Checks came with their tables, and the other table was still empty.

A function that uses a bare name fails in the same way, since the import's search path is empty (TOOLS-430).

**What failed.** Checks that call a user's function were added after the rows. An independent model-run test then found two imports that had worked and now failed:
`pg_dump` puts some such checks off itself (TOOLS-431), and a check that counts its table's rows saw its own (TOOLS-432). It was undone.

**Fix.** The checks stay where they are. A table whose check calls a user's function is copied after the others of its depth in the scope rules, in a session with the source login's search path.

**What is left.** Nothing tells which tables a function reads, so two such tables are in no order, and a scope child still comes after its parent.

**Tests.** The cases of DRIVER-407 and TOOLS-430 to 432.
