# PHOTO-170: an import refused strings that looked like parts of a dump

**How it showed.** `siding import` refused a function whose body had one of `pg_dump`'s headings, and a table whose default had a line that began with `PARTITION BY`. Nothing was changed.

**Cause.** The dump was split wherever those texts stood.

**Fix.** It is split only outside strings, quoted names and comments (`split_unquoted` in `syntax/src/tokens.rs`).

**Test.** `import_takes_strings_that_look_like_a_dump`. It cost nothing.
