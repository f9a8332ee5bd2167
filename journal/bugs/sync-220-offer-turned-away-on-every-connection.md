# SYNC-220: a tablet turned the same offer away on every connection

This came with an attempt to fix [SYNC-180](sync-180-a-new-scope-waits-with-a-returned-one.md), and was never released.

**How it showed.** A tablet was given a scope back, and a new one, by a depot that lacked its last writes. It connected for 7 s at a time, at 200 kbit/s. In seven connections it received 1.4 MB and applied nothing,
not even the changes in the scope that it had held all along. Before that attempt, those had come from the third connection on.

**Cause.** The tablet turned the offer away when its manifest arrived, and asked anew. But the offer's frames were on their way already, ahead of the next round's, and were thrown away as they came.
A connection that could not carry them all achieved nothing, and the next began with the same offer.

**Fix.** The attempt was undone. The offer is staged, so that short connections add up, and the tablet's own scopes then overtake it.

**Test.** `short_connections_add_up_while_a_scope_that_comes_back_waits`.

**Cost.** SYNC-180 was open again, until it was fixed another way.
