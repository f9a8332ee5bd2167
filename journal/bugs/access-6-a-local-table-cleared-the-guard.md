# ACCESS-6: a local table cleared the guard

**Found by** an independent model-run test of access.

**How it showed.** Values went from a scoped table through a local one to an unscoped one.

**Cause.** Local tables counted as public.

**Fix.** A depot's local tables count as private once the database has had a private table. Remembering what each was given, as for temporary tables, would not last through other sessions or a restart.

**Tests.** `--case ACCESS-6`.

**Cost.** A harmless copy out of a local table needs a mode on its target too.
