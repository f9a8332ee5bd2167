# BOUND-10: a listed row was not restored by ON CONFLICT DO NOTHING

Found by an independent model-run test that moved a Django application to Siding, as a lead.

**How it showed.** A dump with `--inserts --on-conflict-do-nothing` failed on a row that was listed for a `CHECK`.

**Cause.** The search for a conflict checks the row too, and did not ask whether listed rows were being restored.

**Fix.** It does.

**Tests.** `listed_row_is_restored_by_inserts_that_pass_over_conflicts`.
