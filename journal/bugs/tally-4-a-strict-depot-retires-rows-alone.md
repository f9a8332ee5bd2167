# TALLY-4: a strict depot retires rows while its peers are down

**Found by** an independent model-run test of strict mode.

**How it showed.** `siding.retire` succeeded where a `DELETE` failed with `58000`.

**Cause.** Its commits skipped the gate, as housekeeping does.

**Fix.** They pass the gate.

**Tests.** `--case TALLY-4`.
