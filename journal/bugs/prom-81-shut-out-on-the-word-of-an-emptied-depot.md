# PROM-81: a tablet in good standing said for ever that it was revoked

**How it showed.** In fault seed 300132, with 9 nodes, a revoked tablet joined again, and was then refused once more by a depot that had not heard of that. The depot lost its folder 4 s later. All nodes came to agree, but
the tablet's `siding.nodes` went on saying that it was shut out.

**Cause.** A refusal is kept until its author syncs with the node again. An emptied depot has a new key, so that never happened.

**First fix.** A depot with the author's name counted too. That left the depot that is gone for good. To take any depot's sync for proof is wrong in a second history: the tablet really is revoked,
the depot that knows it is away for a week, and the other has not heard. The tablet sees the same in both.

**Fix.** The two histories now end alike: the revocation stands. It was acknowledged, so the fleet should never have lost it. A depot signs its refusal (`members/src/expulsion.rs`), nodes show each other
what they have been shown, and a depot writes it down (`net/src/fleet/expulsions.rs`). The unsigned flag, its notice, and the three ways in which it could be taken back are gone.

Two choices:

- The refuser signs, where the first plan passed on the revocation's own cell. The refuser could revoke anyway, and a used invite has no such cell.
- It counts while its signer may revoke, and not until the signer's rights lapse. Otherwise a stolen depot that is known to be revoked could for a month make each honest depot that calls it expel itself.
  The price is that a revocation which no other depot has heard of is lost if its author is revoked first, as it was before.

**Tests.** `revocation_outlives_an_emptied_depot` and `revocation_outlives_a_depot_that_is_gone`. They replace two cases with the same steps, which demanded that the tablet stop warning. They now demand that it and the depot agree,
and that a new invite clears both. `it_can_neither_sign_nor_forge_an_expulsion` has the thief.

**Cost, and what is left.** A restore no longer undoes a revocation by accident. The unsigned notes of 0.3.0 are kept through the upgrade, until the node has synced with a depot in good standing.
An expulsion for a used invite cannot be written down, since that would revoke the rightful holder. Depots keep it and refuse the node, until it has a new invite.
A depot that writes a revocation down dates it anew, so the 30 days to the lapse count from then. That is meant: those days are for honest nodes that took the revoked one's work before they heard.

The lost revocation of a depot that was itself revoked has no fix. Its signature looks the same whether it was made before that depot was stolen or after, and the time in it is the signer's word.
