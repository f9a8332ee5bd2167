# YARD-7: a retired depot's invites admit nobody, and are still listed as open

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A depot makes an invite, and is retired by deploying.md's steps. `siding.invites` lists the invite as unused and in date, and does not say who made it. A tablet with it is refused. Neither the manual nor the call warns of that.

**Cause.** Read. The refusal is meant, but the list does not look at the issuer (`members/src/invite_list.rs:88`).

**Fix.** An unused invite is not listed while the depot that signed its row is shut out, and security.md says to make new ones.

**Tests.** `--case YARD-7`: `invite_of_a_retired_depot_is_listed_as_open_and_admits_nobody`. Controls: `invite_of_its_successor_admits_a_tablet_after_a_depot_is_retired`.
