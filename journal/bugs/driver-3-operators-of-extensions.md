# DRIVER-3: the import refused the operators of extensions

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** "operator does not exist: public.=" kept out every table whose definition compared `citext`.

**Cause.** A node has all operators in `pg_catalog`.

**Fix.** A schema that has an extension may qualify one too.

**Tests.** `--case DRIVER-3`.

**Cost.** Such a schema may qualify any operator, where PostgreSQL would refuse some.
