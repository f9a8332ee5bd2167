# SCHEMA-242: a view can call its function's built-in namesake (open)

**How it shows.** A view calls `sqrt(1)` while `metric.sqrt(int)` is in the `search_path`. A session without that schema gets the built-in function's result. By the code, the same holds
if a view uses two namesakes in different schemas, and for any namesakes in a trigger's `WHEN`. Write the function's schema there.

**Cause.** What is left of [SCHEMA-240](schema-240-a-default-calls-a-namesake.md). A view records which functions it uses, but not which call means which.

**Not fixed.** Going by that record was tried, and mends the views whose calls of one name can mean only one schema. It cannot tell `sqrt(1)` from `sqrt(1.0)` in one view. A default's call is bound by itself to find out,
but a view's needs the columns of its query. The binder would have to report each call's function by its place in the text, which is a new mechanism.

**Test.** `view_calls_a_built_in_namesake`, which is expected to fail.
