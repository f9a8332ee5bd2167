# STRICT-2: once the founder was gone, new nodes got no serial values

**How it showed.** After the first server was replaced, the tablet with the 105th invite could not insert a row with a `serial` key, even while connected.
After two depots had each been rebuilt, it was the 31st.

**Cause.** A depot's free slots and its banks died with it, and the founder has nearly all of both. A few idle tablets also emptied a small bank, since
each asked until it had 187,000 values.

**Fix.** Every territory whose issuer is revoked, emptied, enrolled again or no longer a depot has one heir, which each node works out from the roster
(`members/src/succession.rs`). The heir gives those slots, confirms wishes for them and lends from those banks. It answers the requests that were left open.
A request says how many values its node has, and a depot fills an idle node up only to a part of what it has left.

**Tests.** The cases `no_serial_values_after_depots_are_rebuilt` and `no_serial_values_after_the_founder_retires`, and
`every_tablet_can_insert_through_a_fleets_life`.

**Cost.** The format of a request has changed. A depot reads every node's row after each change of the membership. In a fleet of thousands, a loan is smaller
than 250,000 once the banks are running low, and when only a small depot can be reached.

**What is left.** An heir may lend values that its predecessor lent and never synced. It starts in the bank that a first owner does not use, so that takes a
predecessor that was itself restored or an heir, and bad luck. Such keys are listed as `unique`. [conflicts.md](../../docs/conflicts.md) states that limit: the heir has no trace of those loans. A depot that is gone under a name that nobody has taken keeps its
territory until it is revoked.
In the test of a fleet's life, with 6,000 enrolments, the last tablets go offline with about 17,000 values, which is less than a busy week. A node that is using them gets more.
