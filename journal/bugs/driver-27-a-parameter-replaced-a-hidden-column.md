# DRIVER-27: a parameter replaced a hidden column

**Found by** an independent model-run test of the fixes of clients, queries and dumps.

**How it showed.** A function of 0.4.0 with `WHERE _written_by = $1` deleted every row.

**Cause.** The fix of OPS-1 gave the name to the parameter. 0.3.0 and 0.4.0 read it in opposite ways, and a function does not say which release stored it.

**Fix.** It fails with `42702` if its text also reaches the parameter another way, returns it, or asks for columns. To refuse every such function would break those of 0.3.0.

**Tests.** `--case DRIVER-27` and `--case OPS-1`.

**Cost.** Such a function needs its parameter renamed.
