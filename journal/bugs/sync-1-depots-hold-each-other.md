# SYNC-1, SYNC-4: a held batch had no way to the node with its other half, or to one that could release it

**How it showed.** Tablets of two regions met offline and returned to different depots. Each depot held its tablet's batch back for ever, for rows that
were in the other's inbox. And a batch that a regional depot held back could be released nowhere.

**Cause.** A node sent only what it had applied, and `siding.release` looked only at the node's own inbox.

**Fix.** Nodes tell their peers which lanes their held batches wait for, and pass that on for up to eight hops (`session/passing.rs`). A peer that holds back a
batch with some of it passes that batch on as it came, with the staged ones that it needs and its large values. The receiver checks it like a relay and applies it by the usual
rule. `siding.release` on a depot also covers what it has so heard that the named node's batches wait for.

At first a batch went only to a peer that held all of its scopes, so two regional depots that overlap needed a depot between them. A node that does not hold everything
now leaves out the scopes that the peer lacks (`session/narrowing.rs`), and lends only the large values of the rows that are left.

**Tests.** The cases `mates_at_two_depots_hold_each_other`, `halves_at_two_regional_depots_never_meet`, `halves_at_two_depots_never_meet` and `regional_depot_cannot_be_released`, `passing.rs` in sync's tests,
and the simulation's scattered fleets.

**What is left.** A batch that is being passed on starts again
if its link breaks. The node that holds a batch must be in contact, directly or not, when it is released. A stolen tablet can add, within its own scopes, to what a release of another name gives up, as [security.md](../../docs/security.md) says.

**Cost.** The protocol has a new message, `Awaits`, and manifests a new flag. A small batch's frame is kept in memory until it is applied. Halves meet about 4 s later for each hop between them.
A narrowed batch is encoded anew.
