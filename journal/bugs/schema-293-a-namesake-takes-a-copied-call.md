# SCHEMA-293: a user's function can take a built-in one's call when that is copied (open)

**How it shows.** A check or a generated column calls the built-in `sqrt`, and a user's `sqrt` that fits better is made later. `CREATE TABLE ... (LIKE ...)` gives the copy a call of the user's.
A check also changes to it when its column's type is altered, and by the code so does an index. PostgreSQL keeps the built-in one. Leave the function's schema out of the `search_path` for those statements.

**Cause.** What is left of [SCHEMA-280](schema-280-a-namesake-takes-a-built-in-call.md). Those statements read the stored text as if it were newly written, and it has no schema for a built-in function.

**Not fixed.** No fix was tried, for lack of time. A new type must still be able to choose another function, so keeping to the built-in ones would be wrong there.

**Test.** `later_namesake_takes_a_copied_call_of_a_built_in`, which is expected to fail.
