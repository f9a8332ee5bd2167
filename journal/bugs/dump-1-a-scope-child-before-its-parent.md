# DUMP-1: a restore of rows alone fails on a scope child that comes first

**Found by** an independent model-run test of the operator's tools, as a lead.

**How it shows.** `pg_restore -a --disable-triggers` of a whole dump loads the tables by name. A scope child that comes before its parent fails with `23503`.

**Cause.** A row needs its parent to have a scope.

**Open.** Parking such rows on the depots existed once, and was removed for [the batches that it held back](prom-4-forwarding-counted-as-a-half.md). The error is clear, and nothing is lost.
Restore the schema too, or dump with `pg_dump -a`, which puts parents first. `rows_alone_restore_although_a_scope_child_comes_first` is expected to fail.

**In 0.6.0** a restore, and nothing else, may park such a row on the depots until its parent has come ([earlier-releases.md](../earlier-releases.md)).
