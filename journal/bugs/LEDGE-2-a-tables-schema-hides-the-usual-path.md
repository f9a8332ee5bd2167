# LEDGE-2: a table's own schema hides the names that every client finds

- **Found by:** an independent model-run test of the fixes for offline work beside migrations.
- **How it shows:** Every client has the usual path, and a function reads `limits`. A table in `yard` uses it, and `yard.limits` exists too. After an upgrade from 0.7.0 a late row gets its default from `yard.limits`, with no entry. Sound rows are listed as `check`, after a restore of a dump too.
- **Cause:** `take_path_of` puts the table's schema before the database's path. With no recorded author it comes first of all.
- **Fix:** The database's path comes before the table's schema. So a definition with no recorded author finds what it did in 0.7.0, wherever that path has the name. 0.7.0 reads `public.limits`. It came with the fixes of CLASH-11 and 14, and the corner cases give that order.
- **Test:** `--case LEDGE-2`.
