# OPS-11: a fleet that was founded on a dump repeated a sequence's values

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Keys were `'D-' || nextval(...)`. The new fleet's tablets made the keys that the old one's had made.

**Cause.** A depot told `pg_dump` only of the plain count. The restored database makes up for that from integer columns, and here it had none.

**Fix.** Unless the sequence is known to fill integer columns alone, a full depot shows the furthest value that any node's marks cover. The first fix counted any integer column, so `DEFAULT -nextval(...)` still repeated keys. A default must now be the bare call.

**Tests.** `--case OPS-11`.

**Cost.** Such a sequence goes on from a large value after a restore, if any other node had used it.
