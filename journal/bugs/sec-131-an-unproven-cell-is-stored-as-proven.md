# SEC-131: an unproven cell could be stored as a proven one

**How it showed.** The fuzzer's target `documents` found a document that came back changed from its own encoding. No way is known for a node to come by such a one.

**Cause.** A cell's stamp says whether it is unproven. If one scope had both kinds of cell from one write, the first unproven ones shared the stamp of the proven.

**Fix.** The unproven cells always begin with a stamp of their own (`encode` in `store/src/crdt/record.rs`). All other documents have the same bytes as before.

**Test.** `an_unproven_cell_stays_so_beside_a_proven_one_of_its_write`. It cost nothing.
