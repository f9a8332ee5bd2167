# SCHEMA-293: a user's function can take a built-in one's call when that is copied

**How it shows.** A check or a generated column calls the built-in `sqrt`, and a user's `sqrt` that fits better is made later. `CREATE TABLE ... (LIKE ...)` gives the copy a call of the user's.
A check also changes to it when its column's type is altered, and by the code so does an index. PostgreSQL keeps the built-in one. Leave the function's schema out of the `search_path` for those statements.

**Cause.** What is left of [SCHEMA-280](schema-280-a-namesake-takes-a-built-in-call.md). Those statements read the stored text as if it were newly written, and it has no schema for a built-in function.

**Fix.** They bind the text that the catalogs show, as PostgreSQL does for a change of type (`restate` in `sql/src/system/deparse.rs`). That has the casts that chose the function.

**Test.** `later_namesake_takes_a_copied_call_of_a_built_in`.
