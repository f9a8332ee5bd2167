# TOOLS-142: a tablet took its own address for an unknown peer

**Found by** an independent model-run test of the last fixes.

**How it showed.** A crew shared one list of tablets' addresses, and each called an advertised depot although its mates answered.

**Cause.** TOOLS-24's fix counted every address with no known node, and a node's own has none.

**Fix.** That address is left out.

**Tests.** `tablet_that_is_in_its_own_list_calls_a_depot_beside_its_mate`.

**Cost.** None known.
