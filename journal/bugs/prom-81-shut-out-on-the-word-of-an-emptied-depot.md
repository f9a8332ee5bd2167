# PROM-81: a tablet in good standing said for ever that it was revoked (partly open)

**How it showed.** In fault seed 300132, with 9 nodes, a revoked tablet joined again, and was then refused once more by a depot that had not heard of that. The depot lost its folder 4 s later. All nodes came to agree, but
the tablet's `siding.nodes` went on saying that it was shut out.

**Cause.** A refusal is kept until its author syncs with the node again. An emptied depot has a new key, so that never happened.

**Fix.** A depot with the author's name counts too (`review_dismissal` in `net/src/fleet/standing.rs`).

**Test.** `tablet_stays_shut_out_on_the_word_of_an_emptied_depot`.

**Cost.** If the successor has yet to hear of a revocation that stands, the tablet looks healthy until the next refusal.

**What is left.** If the depot is gone for good, or comes back under another name, the warning stays until its old key is revoked.

`tablet_stays_shut_out_on_the_word_of_a_depot_that_is_gone` shows that, and is expected to fail. To take any depot's sync for proof was not built, since it is wrong in a second history: the tablet really is revoked,
the depot that knows it is away for a week, and the other has not heard. The tablet sees the same in both, and in the second must go on warning. Revoke a depot that is gone for good.
