# DRIVER-8: PREPARE rounded its arguments

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** `PREPARE add(numeric(10, 2))` stored 1.23 for 1.2345.

**Cause.** The parameters kept their modifiers, which PostgreSQL drops.

**Fix.** They are dropped.

**Tests.** `--case DRIVER-8`.

**Cost.** None that was noticed.
