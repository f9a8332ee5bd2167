# CORE-10: a restart forgot the barred authors

**Found by** an independent model-run test of the core.

**How it showed.** After a tablet with urgent work was revoked, a depot that restarted between the other tablets' visits collected no deleted rows.

**Cause.** One sweep notes the authors whose backlogs cannot come, and a later one gives those up. FLAKY-1's fix kept that list in memory.

**Fix.** It is stored with the epochs.

**Tests.** `restarted_depot_collects_once_a_tablet_with_urgent_work_is_revoked`.

**Cost.** One small record in each save of the epochs.
