# CORE-4: a merged id and type left a row under the wrong parent

**Found by** an independent model-run test of the core.

**How it showed.** Two tablets changed the two columns of a polymorphic key. The row stayed under a parent that it does not name.

**Cause.** As for CORE-3.

**Fix.** A merged child is noted with the row that it follows, as under a foreign key.

**Tests.** `--case CORE-4`.

**Cost.** One note for each merged child and parent table.
