# PROM-1, KNOWN-1: a batch behind a missing large value stopped sync with every other peer

**How it showed.** A peer went away while a large value was crossing, with a second batch behind it. The node then took nothing from its
depots, with no error, until that peer returned.

**Cause.** The second batch lacked no value itself, so other peers' offers were trimmed by it, and waited for it for ever.

**Fix.** One test, `Transfers::waits_for_blobs`, now covers a transfer that lacks values and all that may follow it. Trimming, races, the list of
staged transfers in a round's terms, and the decision to open a new round all use it. A round also starts again if a transfer that
it counted on comes to lack values later.

**Tests.** The cases `absent_mates_value_stops_the_depot` and `absent_tablet_stops_two_depots_syncing`, and
`a_batch_behind_a_missing_value_holds_no_other_peer_up`.

**Cost.** Rows that wait behind one peer's large value are fetched again from another.
