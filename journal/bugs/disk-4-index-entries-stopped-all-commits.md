# DISK-4: a merge of few rows with many index entries stopped all commits

**Found by** an independent model-run test of disk faults.

**How it showed.** While a depot merged 400 texts with a GIN index, an insert into another table took 10 to 39 s on a busy machine.

**Cause.** The rehearsal sized a merge by its cells, where a large value is only a reference. Millions of entries then went into one write under the commit lock.

**Fix.** The rehearsal counts what it derives too, and beyond 4 MB the merge takes the path of large ones. In the case, the slowest commit took 0.01 s and the depot peaked at 151 MB.

**Tests.** `--case DISK-4`, which is run by hand since it times commits.

**Cost, and what is left.** The entries up to the limit are derived twice. A local commit of such rows has no rehearsal, and still holds other commits up.
