# SCHEMA-294: a call of a user's `text` does not restore

**How it shows.** A default is `text(ROW(1, 2)::point_on_track)`, where `text` is a user's function of that composite type. A dump has `text(ROW(1, 2))`, which casts the row to text.
So the restored table gets another value. PostgreSQL shows the cast, and calls the function even without it. b263266c has it too.

**Cause.** The catalogs leave the cast of a `ROW` out, and the call is then taken for a cast to the type of its name.

**Fix.** A row of a named type is shown with its cast.

**Test.** `namesake_of_a_type_does_not_restore`.
