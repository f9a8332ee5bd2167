# TARE-7: a writer's materialized view from before roles passes policies

- **Found by:** an independent model-run test of the fixes for totals, drops, the export and earlier views.
- **How it shows:** After a superuser's `REFRESH`, the earlier writer reads through its materialized view the rows that a policy hides. The manual says that every earlier view passes no policy until it has an owner.
- **Cause:** With no stated owner, `populate` runs the query as whoever refreshes, and that must be a superuser.
- **Open.** 0.7.0 has it too. The fix of USHER-6 does not cover it.
- **Test:** `--case TARE-7`, which is expected to fail.
