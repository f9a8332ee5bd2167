# WARD-4: the tablets' password opened every table on every depot

**Found by** a model's review of the promises.

**How it showed.** The recipe for deploying made one login that reads and writes everything, and put its verifier on every tablet. A role that one depot allowed on tablets while another made it a superuser was worse.

**Cause.** A role that was allowed on tablets always worked on depots too.

**Fix.** Depots refuse such a role if it is a member of `pg_read_all_data`, `pg_write_all_data` or a superuser. They say why only to a client that has the password.

**Test.** `--case WARD-4`.

**Cost, and what is left.** An office that used the tablets' login needs its own. See [WARD-5](ward-5-a-tablets-password-opens-its-tables-on-depots.md).
