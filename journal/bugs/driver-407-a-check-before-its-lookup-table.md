# DRIVER-407: a check was imported before the rows that it reads

**Found by** an independent model-run test of the import.

**How it showed.** A check whose function reads another table passed the rehearsal, and failed the import half way.

**Cause.** Checks came with their tables, and the other table was still empty.

**Fix.** A table's check that calls a user's function is added after the rows.

**Tests.** `--case DRIVER-407`.

**Cost.** Such a table is read once more.

**What is left.** A domain's check is not put off. No test shows that.
