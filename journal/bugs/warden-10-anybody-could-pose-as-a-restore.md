# WARDEN-10: anybody could pose as a restore

Found by an independent model-run check of [roles](../roles.md), before their release.

**How it showed.** A table had the label that a dump gives one with listed rows. A login with only `INSERT` emptied its `search_path`, turned `check_function_bodies` off, and inserted a row that breaks a check.

**Cause.** A restore is known by those two settings, and the label's mark outlasts it.

**Fix.** The mark counts only for the table's owner.

**Tests.** `settings_of_a_restore_do_not_free_an_ordinary_login_from_checks`.
