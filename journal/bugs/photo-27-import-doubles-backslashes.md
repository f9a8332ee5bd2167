# PHOTO-27: the import doubled backslashes in the schema

**How it showed.** With `standard_conforming_strings` off in the source, a CHECK with a pattern refused good values, and a default got two
backslashes.

**Cause.** `pg_dump` writes strings by the server's setting, and the import dropped the `SET` that says so.

**Fix.** If a dump says that the setting is off, it is made again with the setting on. If that has no effect, the import stops before it changes
anything.

**Tests.** `import_doubles_backslashes_in_the_schema`.

**Cost, and what is left.** Strings in functions' bodies are not rewritten. The report names the setting (PHOTO-25), and each function that has a backslash: `import_changes_what_backslashes_in_a_function_mean`.
