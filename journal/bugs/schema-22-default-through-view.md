# SCHEMA-22: `SET x = DEFAULT` through a view took the table's default

**Cause.** PostgreSQL takes the view's own default there, which is NULL. Only an INSERT falls back to the table's.

**Fix.** It stores NULL.

**Test.** `update_through_view_sets_null_for_default`. It cost nothing.
