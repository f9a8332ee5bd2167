# STORE-13: two nodes that were damaged at once waited for each other

**How it showed.** Both depots of a fleet had a damaged list of files. Each set its database aside and waited for the other's copy, refusing logins, although every row could be read.
An offline tablet with such damage waited in the same way until it met a peer.

**Cause.** Only an operator could choose to salvage with no copy, since nobody could tell whether that would lose rows.

**Fix.** The salvage now knows exactly what it cannot read (STORE-8). If that is nothing, and no peer has sent anything for 15 s, the node salvages by itself and restarts.
Nodes that could still work go back to their damaged databases (STORE-6).

**Tests.** `two_damaged_depots_wait_for_each_other`, `offline_tablet_gets_over_a_bad_footer`.

**Cost.** None.

**What is left: STORE-15, open.** Two nodes that have both lost blocks of rows are not mended without an operator, although between them they may have every row. Those that can work do so, apart from each attempt.
The case is `two_depots_with_bad_blocks_never_mend_each_other`. It is enough for the operator to salvage one of them (STORE-20). Neither does so by itself, since it would show rows missing where it now gives an error.
Two nodes with no copy refuse each other at the greeting, and have no roster by which to trust each other's word.
No fix has been tried. A safe one has one node offer its salvage to the other while it still refuses logins and can still go back, which is a new state of the protocol.
