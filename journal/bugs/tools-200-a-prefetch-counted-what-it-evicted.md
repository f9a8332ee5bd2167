# TOOLS-200: a prefetch counted what it had evicted again

**Found by** an independent model-run test of the operator's tools.

**How it showed.** `siding.fetch_attachments` returned 20 on a tablet with room for 10. Offline, half gave `58P01`.

**Cause.** It never compared their size with the limit, so the later ones evicted the earlier.

**Fix.** It adds them up first, and fails before it has evicted anything. To keep them beyond the limit could have filled the disk.

**Test.** `--case TOOLS-200`.

**Cost.** The call holds the ids of all its attachments, at about 80 bytes each.
