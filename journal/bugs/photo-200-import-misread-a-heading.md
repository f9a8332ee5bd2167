# PHOTO-200: an import refused a partitioned table whose schema was named like a heading

**How it showed.** To test PHOTO-170's fix, 60 generated databases were imported and compared with PostgreSQL. Their names, defaults, checks, bodies and comments were made of quotes, backslashes and parts of dumps.
One was refused, with nothing changed: it had a partitioned table in a schema with `; Type: ` in its name.

**Cause.** The last such label in a heading was taken for the object's type.

**Fix.** It is the last that `; Schema: ` follows. `pg_dump` does not quote names in a heading, so a schema whose name has both labels cannot be told from a table whose name has them.

**Test.** `import_takes_a_schema_that_is_named_like_a_heading`. It cost nothing.
