# POINTS-6: a check's function compares `citext` in two ways

**Found by** an independent model-run check against PostgreSQL 15 and 0.5.0.

**How it shows.** The extension is off the search path, and a check calls a function whose body has `c <> 'a'`. A client can insert `'A'`, which is then listed as breaking the check. No row is lost.

**Cause.** The client's body compares with case, by its path. The session that judges rows has every schema on its path, so it compares without.

**Fix.** A row that fails is judged again without the extension's schema, if that is off the database's path or was off the writer's. A writer that has taken it off marks the row,
with one byte after the settings that a row already keeps for time zones. 0.6.0 reads those settings and ignores the byte.

**Not chosen.** To go by the database's path alone would list the rows of every application that has the schema on its own path. To try both ways always would hide real
breaches where `citext` is in `public`, which is commonest.

**Cost.** If only some roles have the schema on their paths, a late row that fails only for them is not listed. Nodes of 0.6.0 list as before.

**Tests.** `--case POINTS-6`.
