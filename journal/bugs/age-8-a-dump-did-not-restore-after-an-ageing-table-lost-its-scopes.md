# AGE-8: a dump did not restore after an ageing table lost its scopes

Found by an independent model-run test of ageing.

**How it showed.** After `unset_scope`, a restore with `ON_ERROR_STOP` ended at the table's label.

**Cause.** That of REPORTS-5.

**Fix.** The dump leaves the rule out, with a warning. To refuse the migration instead would have broken programs that run today, and a fork leads to the same state.

**Tests.** `a_dump_restores_after_an_ageing_table_has_lost_its_scope_rule`.
