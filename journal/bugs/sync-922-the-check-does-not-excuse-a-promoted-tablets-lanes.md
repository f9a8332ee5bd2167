# SYNC-922: the check does not excuse a promoted tablet's lanes

**How it shows.** Seeds 782045 and 846036 of `moves_late_scoping_restores_and_salvage_hold_when_crossed` fail at `190e3cf5` with "could read": a full depot shows a transaction without another node's write to another row.

**Cause.** In both, the author is a tablet that has been given everything. The depot first shows the transaction at a reissuer's places, so it has passed a held batch, which [the guarantees](../../docs/guarantees.md#whole-transactions) allow.
The author counts itself a depot, so it then sends its whole lane too (`LaneTies`). That moves the same values to their own places, where the check excuses them only while the node holds a *regional* depot's batch back.

Both seeds pass if a debugger empties the result of `LaneTies::find`. That the depot had not heard of the promotion is reasoned: it asks no node that holds everything for early transactions.

**Fix.** We first meant to widen the excuse to such a peer. But the guarantees say that a full depot's work comes with all that it could read, and nothing needs the exception: it lasts only until the receiver has heard.
So the check is unchanged, and only a node that counts itself a *regional* depot searches for lanes (`Sender::answer_request`).

**Test.** `a_tablet_that_was_given_everything_passes_no_lanes_to_a_depot_that_has_not_heard` runs both seeds.
