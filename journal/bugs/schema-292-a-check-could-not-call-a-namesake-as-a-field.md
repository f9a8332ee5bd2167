# SCHEMA-292: a check could not call a built-in function's namesake as a field

This came with the fix of [SCHEMA-280](schema-280-a-namesake-takes-a-built-in-call.md).

**How it showed.** `CHECK (tracks.length > 0)` failed with 42703, although there was a user's function `length(tracks)`.

**Cause.** A stored call without a schema meant only the built-in functions of its name, but this notation has no place for a schema.

**Fix.** Such a call sees the users' functions again (`resolve_call` in `query/src/bind/call.rs`).

**Test.** `check_cannot_call_a_namesake_as_a_field`.

**Cost.** None.
