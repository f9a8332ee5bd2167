# WARD-5: a tablet's password opens its tables on depots, in every scope

**Found by** a model's reading of the fix of WARD-4.

**How it showed.** A role that is allowed on tablets and has privileges on single tables logs in on depots, and reads other regions' rows of those tables.

**Cause.** Privileges know nothing of scopes.

**Fix.** None. Keeping every such role off depots would close it, but a login that works on both would then need a new setting. Depots take SQL only on loopback by default.

**Test.** `--case WARD-5` is expected to fail.
