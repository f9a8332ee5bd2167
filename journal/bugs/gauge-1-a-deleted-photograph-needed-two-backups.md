# GAUGE-1: a deleted photograph needed two backups

Found by an independent model-run test of 0.6.0, before its release.

**How it showed.** The only depot deleted a photograph's row, or dropped its table, and was then backed up. The tablet's
`siding.is_safe()` was still false 45 s later, and true at once after a second backup.

**Cause.** No event tells a keeper of a delete, so it makes its record of a rowless file only later. The backup took the file all the same,
by its mark as a stored one. But only the files with that record were noted as backed up.

**Fix.** Stored files that no row refers to are noted too. `Saved::has_blob` now goes by what the backup took, and not only by what it
failed to take. Otherwise a stored file that was missing would have counted.

**Tests.** `cases_safety_deleted_photos.py`.
