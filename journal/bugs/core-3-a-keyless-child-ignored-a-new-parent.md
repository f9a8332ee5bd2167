# CORE-3: under a rule with no foreign key, children ignored a new parent

**Found by** an independent model-run test of the core.

**How it showed.** A parent was deleted, inserted again and moved. Its child stayed in the old scope, unlisted.

**Cause.** Notes and suspects went by foreign keys alone.

**Fix.** They go by a rule's unenforced keys too. Such an orphan is not listed, but is remembered (CORE-44) until its key is used again. It then follows, or is listed as stranded. Noting each new parent instead was rejected: with no index on the child's column, every insert would cost a scan. So orphans that 0.4.0 has left are not found. The first try also forgot the transaction's known parents at the delete, which failed a `BEFORE DELETE` audit row.

**Tests.** `--case CORE-3`.

**Cost.** A delete of such a parent has its children looked up in the background.
