# SEC-45: the holes that docs/security.md admits

Each was looked at again. Three have been closed in the main: hiding lost attachments (SEC-42), the last writes that a mate takes over (SEC-43), and logins
that go back (SEC-44). The status page no longer shows the founder's whole key.

**These cannot be closed.** In each, the node sees the same bytes from a thief as from an honest tablet whose work must count.

| a stolen tablet can | the honest history that looks the same |
| --- | --- |
| edit, delete or fetch back a row that once lived in its scopes | A crew was offline when the row left, and did just that. The time on a write is the tablet's own word. The row's children follow it by the scope rule. |
| repeat the key of another scope's parent | An offline crew inserted that key, and its row may be the one that an operator keeps. The safe side is taken: the key is listed, and new children go to no tablet. |
| use up what depots lend of a sequence | A crew inserts that many rows. A value from a forged loan is only a key that the tablet could write outright, and the duplicate is listed. |
| alter rows that it relays in its own scopes | It makes that edit itself, which it may. Only the name on the write is false. |
| make a mate's batch wait for a transaction that does not exist | Half of a transaction is in a scope that the mate lacks, and on a tablet that has not called yet. To go on would show half a transaction, so an operator decides. |
| have a revoked depot's signature count for 30 days | The depot signed before it was lost, and a tablet that was away a week brings it. `siding.distrust` is the operator's word that it is not so. |

**A forged source address: fixed.** A listener moved a connection to wherever its newest authentic packet came from, so a member could aim a congestion window at a third party. It now sends
that address a challenge of 15 bytes for each such packet, and moves when the nonce comes back (`transport/src/route.rs`). The case is `member_aims_a_depots_packets_at_a_third_party`.
Each change of a tablet's address costs one more round trip, and the protocol has two new datagrams.

The enquiries of SEC-23 have been closed too. Two signed cells at one place are in the page of SEC-5.

The case was at first wrong. It sent through an emulated link, which showed the depot one address for the tablet and the third party alike. It now sends straight to the depot, and fails without the fix.

**Second reading.** The case's bound is the same (72899a77), and it fails on af501349, where 283 bytes brought 1,654. A slow depot could make it pass wrongly, but not fail.
