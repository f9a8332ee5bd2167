# REPORTS-1: a dump changed what a policy meant

Found by an independent model-run test that began from other projects' bug reports.

**How it showed.** A policy on `public.users` read `auth.users`. Restored, it showed every row.

**Cause.** The table's own columns were written as `users.id`, which then meant the inner table.

**Fix.** They get their schema if another source has the table's name. A restrictive policy that fails in a restore leaves one that allows no row.

**Tests.** `dumped_policy_keeps_its_meaning_if_it_reads_a_namesake_of_its_table`, `table_whose_restrictive_policy_fails_in_a_restore_shows_no_row`.
