# SYNC-922: the check does not excuse a promoted tablet's lanes (open, in the simulation)

**How it shows.** Seeds 782045 and 846036 of `moves_late_scoping_restores_and_salvage_hold_when_crossed` fail at `190e3cf5` with "could read": a full depot shows a transaction without another node's write to another row.

**Cause.** In both, the author is a tablet that has been given everything. The depot first shows the transaction at a reissuer's places, so it has passed a held batch, which [the guarantees](../../docs/guarantees.md#snapshots) allow.
The author counts itself a depot, so it then sends its whole lane too (`LaneTies`). That moves the same values to their own places, where the check excuses them only while the node holds a *regional* depot's batch back.

Both seeds pass if a debugger empties the result of `LaneTies::find`. That the depot had not heard of the promotion is reasoned: it asks no node that holds everything for early transactions.

**Fix.** Not made. `Fleet::holds_a_regional_depot_back` should also count a held peer that is a depot by its own membership and has scopes by the receiver's. That widens an excuse, so it needs a second reader.
