# CORE-45: a depot's urgent insert waited for a later update

Found by an independent model-run test of the fix of RESYNC-4, which caused it.

**How it showed.** A depot inserted a row urgently, and updated a unique column before the parcel was packed. The row came only with the backlog.

**Cause.** Every update of a key now counts as one that may have freed it, unless its footprint shows it to be later. A full depot keeps footprints only of urgent transactions.

**Fix.** A row that the transaction itself, or a later one of its lane, has inserted cannot have freed a key for it (`store/src/write/outbox.rs`).

**Tests.** `cases_sync_urgent_later_work.py`.

**What is left.** A later update of an older row's key still makes it wait, and that case is expected to fail. The update may have replaced the one that freed the key, and with no footprint nothing says what it replaced.
To leave it out would bring RESYNC-4 back.

**Cost**, by reasoning. None: the fix only removes a dependency.
