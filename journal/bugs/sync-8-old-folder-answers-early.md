# SYNC-8: an old folder answered from its old rows while its peer was sending

**How it showed.** After 30 s of large values on a slow link; and at once, on a tablet that had been moved to another region since its backup.

**Cause.** Only whole frames of rows counted as progress. A batch that was held until a scope was handed over counted as caught up for good.

**Fix.** Bytes count as progress. A node has not caught up with a peer while it is handing a scope over, or while that peer has a scope which
it is to hold and lacks. Once a folder is known to be old, every peer that is sending is waited for.

**Tests.** The two cases of SYNC-8.

**Cost.** An old folder on a slow link refuses logins for longer.
