# DRIVER-24: renaming an extension's schema broke views

**Found by** an independent model-run test of the fixes of clients, queries and dumps.

**How it showed.** A view with `OPERATOR(ext.=)` failed after `ALTER SCHEMA`.

**Cause.** The fix of DRIVER-3 checked the stored name at each use.

**Fix.** Only a new statement's is checked.

**Tests.** `--case DRIVER-24`.

**Cost.** None that was noticed.

**Second fix.** The schema did not choose the operator. It now does between those of `text` and `citext`, as `schema_of_an_operator_chooses_between_text_and_citext` shows.
