# SQL-115: relations that are named in strings were not kept track of

**How it showed.** A sequence could be dropped under a view or a `RETURN` body that calls `nextval` on it. These then failed, and `pg_depend` did not tell a dump to put the sequence first.
A `regclass` column with `DEFAULT 'jobs'` stored whichever table had that name at the insert. `DROP IDENTITY` silently dropped other columns' defaults that used its sequence.

**Cause.** A statement depended only on what it names outside strings. And a default was pinned to an OID only if it was written with a cast.

**Fix.** A call depends on the sequences among its constant arguments, and such a default is given its cast. `DROP IDENTITY` fails with 2BP01 if anything else uses the sequence.

**Later.** A default of type `regtype`, `regproc`, `regprocedure` or `regnamespace`, and that of a function's parameter, was still looked up by name at each use. Now all are kept by OID,
and what they name cannot be dropped without CASCADE.

**Tests.** The case `relation_in_a_string_is_not_kept_track_of`, and the script `ddl/defaults_that_name_objects`. It cost nothing.
