# PROM-6 and KNOWN-8: old cells came back into a fragment that had been collected

**How it showed.** A tablet gave up a scope in which a row that had moved was deleted and collected while it was away. Every node then listed the
row's old values as `update_delete` (PROM-6). In the simulation, a settled copy's root got into such a fragment, and two nodes' fingerprints
differed until the others collected too (KNOWN-8).

**Cause.** `Sieve::sift` let everything through if the stored row had a root. A row that has moved is collected one scope at a time, and the
fragment that stays has a copy of the root.

**Fix.** A deleted row is sifted whenever the change writes in a scope where the stored row has no root.

**Tests.** The case `handover_lists_update_that_delete_saw`, and `a_settled_root_does_not_come_back_into_a_collected_fragment`.

**Cost.** None.
