# GRANT-12: a policy that a fork had broken was not listed

Found by an independent model-run test of roles and policies.

**How it showed.** One side added a policy, and the other changed its column's type. Queries failed, and nothing was listed.

**Cause.** The check after a fork had no step for policies.

**Fix.** It binds each condition. One that fails becomes `false`, and the policy is listed with its `ALTER POLICY`.

**Tests.** `policy_that_a_fork_has_broken_is_listed`, `policy_that_has_lost_its_table_in_a_fork_hides_rows_until_it_is_mended`.
