# VAULT-5: the backup that ended last was the older

Found by an independent model-run test of the operator's tools.

**How it showed.** A slow nightly backup ended after a second one, on whose word a tablet had been wiped. The newest file lacked that tablet's row.

**Cause.** Only backups of one name excluded each other.

**Fix.** Backups take their names one at a time, and one fails if a backup of a later snapshot has done so. To refuse the second at its start would let a stalled one block all others for ten minutes.

**Tests.** `backup_that_began_earlier_and_ends_later_lacks_what_is_safe`.

**Cost.** The overtaken backup is wasted.
