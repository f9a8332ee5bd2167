# TOOLS-203: a restart hid a keeper's restore

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A depot was restored with all its rows and no photographs, and restarted. A tablet with the only copies synced with it, and `reached_depot()` stayed true.

**Cause.** Peers knew of a restore only by a count of starts that had gone back, or by missing rows. One more start evened the count out.

**Fix.** A folder has an incarnation, which changes whenever it is found to be restored, copied or salvaged. The greeting and the depots' statements carry it. A node that sees a new one offers its attachments again,
and records it only when that is on disk. To doubt a keeper whenever it asks for a released attachment would have made every new keeper turn the answer false.

**Test.** `--case TOOLS-203`.

**Cost.** A number in the greeting. A tablet also offers its attachments again when it first meets a depot that was ever restored or moved.
