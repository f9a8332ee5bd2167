# BOUND-4: a restrictive policy vanished in a fork

Found by an independent model-run test that began from other projects' bug reports, as a lead.

**How it showed.** Two depots each created a policy of one name. Only one was left, and nothing was listed.

**Cause.** Both had the same OID, and so merged cell by cell.

**Fix.** A restrictive policy's OID also depends on its command, roles and conditions. So two that differ both stay, and one gets a number.

**Tests.** `restrictive_policy_outlasts_a_namesake_from_the_other_side_of_a_fork`.
