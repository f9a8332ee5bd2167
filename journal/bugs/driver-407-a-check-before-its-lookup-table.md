# DRIVER-407: a check was imported before the rows that it reads (open)

**Found by** an independent model-run test of the import.

**How it showed.** A check whose function reads another table passed the rehearsal, and failed the import half way.

**Cause.** Checks came with their tables, and the other table was still empty.

A function that uses a bare name fails in the same way, since the import's search path is empty (TOOLS-430).

**What failed.** Checks that call a user's function were added after the rows. An independent model-run test then found two imports that had worked and now failed:
`pg_dump` puts some such checks off itself (TOOLS-431), and a check that counts its table's rows saw its own (TOOLS-432). It was undone.

**Tests.** DRIVER-407 and TOOLS-430 have expected failures. The cases of TOOLS-431 and 432 pass.
