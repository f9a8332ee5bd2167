# SYNC-113: a hidden scope that was given back was never fetched, and its tablets could not deliver

This came with the fix of [SYNC-5](sync-5-lost-scope-stopped-downloads.md).

**How it showed.** A regional depot lost region 1 and hid it. It then took the rest of a tablet's transaction that also wrote region 1, and the depot held its batch back for those rows. Giving it the region back changed nothing,
with every link up. Only `siding.release` helped, or a way from the tablet to the depot.

**Cause.** A hidden scope is fetched again only once it has been handed over, and that needs the depot to apply the node's batch. The rows that the depot waited for had no other way to it.
A node that was to hold everything fetched no new scope at all meanwhile.

**Fix.** A node that hides a scope notes in which scopes its peers wait for something (`scopes_to_carry` in `sync/src/replica/wants.rs`). It fetches those that it has a right to, from the peers that cannot take them over. A batch
with rows of a hidden scope was never applied. It was held back, and so was [passed on](sync-1-depots-hold-each-other.md) like any other. A node also says what it awaits to any peer whose batch it holds, however few scopes that has.

Since the third fix of [SEC-43](sec-43-last-writes-lost-with-a-mate.md), such a batch is applied if it can be, and the scope is then shown again. To hand it over without the rest of the batch would not do where one transaction wrote both.

**Tests.** The cases `hidden_region_that_is_given_back_is_never_fetched`, `hidden_region_that_is_given_back_alone_is_never_fetched` and `hidden_region_that_is_given_back_with_all_is_never_fetched`.

**Cost.** In that state the rows of the node's other scopes come twice, since they overtake the held batch. No format changed.
