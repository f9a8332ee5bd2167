# STRICT-80: a demoted depot that carries a late change cannot deliver its work (open)

**How it shows.** A depot has a change of the schema that only a distrusted depot knew of, and is given fewer scopes while it is away. Its batch is refused, and the rows that it wrote
meanwhile stay on it, although `siding.peers` says that they are delivered. A depot that keeps its rights is not affected: the change is accepted from it.

**Cause.** What is left of [STRICT-22](strict-22-late-change-shuts-a-tablet-out.md). A node that holds everything keeps no footprints, so its transactions cannot overtake the held batch.

**Fix.** None has been tried.

**Test.** `demoted_depot_cannot_deliver_past_a_late_change` is expected to fail.
