# GRANT-2: a dump gave the superuser what had no owner

Found by an independent model-run test of roles and policies.

**How it showed.** A `SECURITY DEFINER` function or a view whose owner had been dropped was restored as the superuser's, and lent those rights to anybody.

**Cause.** The catalogs must name an owner that tools can find, and name the first login.

**Fix.** To a dump, such a function is no definer, such a view has `security_invoker`, and such a materialized view is not filled. A policy with no role left is not listed. A made-up role was the other option, but `--no-owner` and PostgreSQL would pass over it.

**Tests.** `dump_does_not_give_a_dropped_old_logins_definer_to_the_superuser`, `dump_does_not_give_the_superuser_what_a_role_owned_that_another_depot_dropped`, `second_dump_does_not_give_the_superuser_a_definer_whose_owner_the_first_restore_lacked`.

**Cost, and what is left.** A table with no owner is restored as the superuser's. The functions in its checks run with the restorer's rights as its rows are loaded, as any table's do.
