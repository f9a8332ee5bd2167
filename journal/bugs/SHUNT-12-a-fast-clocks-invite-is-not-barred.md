# SHUNT-12: an earlier invite of a depot with a fast clock is not barred

**Found by** an independent model-run test of the fixes to revocation and invites.

**How it showed.** A depot whose clock was ahead made an invite. The office heard of it, and then revoked a tablet. The tablet got in with that invite, and read a later row. security.md says that no invite from before the revocation lets it in. 0.7.0 bars no invite at all.

**Cause.** That of SHUNT-11, the other way round.

**Fix.** That of [SHUNT-11](SHUNT-11-a-fast-clock-bars-new-invites.md).

**Tests.** `revocation_bars_an_earlier_invite_of_a_depot_with_a_fast_clock`, and the control `revocation_bars_an_earlier_invite_of_another_depot`.
