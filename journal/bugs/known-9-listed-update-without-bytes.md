# KNOWN-9: an overwritten attachment was listed as `update_delete`, without its bytes

**How it showed.** In simulation seed 5100868 every node listed an update whose file nobody had.

**Cause.** The write had been overwritten, and its row deleted and collected. A stale node that still had it got a live set from a node that had never seen
it, and so kept it as late. Repair then took it back to the nodes that had collected it.

**Fix.** Those nodes get the stale node's mark of the collected row by sync. When repair then offers a write that their heads cover and they do not have,
they announce its erasure. A node that had merely lost the row would lack the mark too, and is still repaired.

**Test.** `an_overwritten_attachment_is_not_listed_without_its_bytes`.

**Cost.** None.

**What is left.** The stale node lists the write until the next audit with a node that has had it. Until then, all that it has heard is just what it would have heard if nobody had
overwritten the write, which must then be listed. So it cannot do better, and listing is the safe side.

A second attempt to refute that failed: the stale node could only withhold every such entry until it had met all nodes, and would then hide real losses. It is a limit in docs/guarantees.md.
`an_overwritten_update_of_a_collected_row_is_listed_only_until_its_node_hears_of_that` runs two histories that the stale node cannot tell apart.
