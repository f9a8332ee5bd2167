# POINTS-6: a check's function compares `citext` in two ways (open)

**Found by** an independent model-run check against PostgreSQL 15 and 0.5.0.

**How it shows.** The extension is off the search path, and a check calls a function whose body has `c <> 'a'`. A client can insert `'A'`, which is then listed as breaking the check. No row is lost.

**Cause.** The client's body compares with case, by its path. The session that judges rows has every schema on its path, so it compares without.

**Not chosen.** The judge could go by the database's path alone. But then it would list the rows of every application that has the schema on its own path, which is commoner.
A row should be listed only if it fails both ways, as with time zones.

**Tests.** `--case POINTS-6`. Its control shows the way round: give the function a `SET search_path`.
