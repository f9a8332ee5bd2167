# TARE-6: after a restore, a view from before roles passes later policies

- **Found by:** an independent model-run test of the fixes for totals, drops, the export and earlier views.
- **How it shows:** A writer's earlier view reads a table that has no row-level security yet. After a dump and a restore the table gets it, and any reader sees all rows through the view. In the first fleet it sees none.
- **Cause:** `is_dumped_without_owner` marks only the views whose tables are secured at the time. The restore makes the others a superuser's.
- **Open.** 0.7.0 has it too. The fix of USHER-6 does not cover it.
- **Test:** `--case TARE-6`, which is expected to fail.
