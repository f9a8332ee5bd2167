# REFUTE-1: a tablet kept records of a scope that it had given up

**Found by** a model's second reading of [PROM-320's fix](prom-320-a-collected-delete-forgets-two-kinds-of-copy.md), and shown in the simulated fleet.

**How it showed.** A tablet's record of a collected row stayed in its folder and its backups after it had lost the row's scope. By reading, a record has the row's key if that was ever updated.
The record also outlived its year, unless the tablet made another.

**Cause.** Only full depots had such records before, and they seldom give up a scope. Expiry ran only before a collection that left a record.

**Fix.** Giving up a scope removes its records, on a narrowed depot too. A node that has ever made a record expires them before any collection.

**Tests.** `a_witness_keeps_no_record_of_a_scope_that_it_has_given_up` and `a_witness_forgets_after_a_year_although_it_makes_no_further_record`. Both failed before.

**Cost, and what is left.** Giving up a scope reads the keys of all records. If the node is killed just then, they stay until it gives up another or they expire.
