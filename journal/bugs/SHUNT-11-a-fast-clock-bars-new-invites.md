# SHUNT-11: a revocation under a fast clock bars new invites too

**Found by** an independent model-run test of the fixes to revocation and invites.

**How it showed.** A depot whose clock was ahead revoked a tablet. Another depot heard of that and made a new invite, and the tablet was refused with "start it with a new invite". So it could not deliver its unsent work (C17) until real time had passed the revocation. One depot is enough if its clock is put right in between. 0.7.0 lets the tablet in.

**Cause.** `Roster::is_barred` compares the times of two cells, `OFFERED` and `BARRED`, and takes a cell that was written in sight of another to be later. That holds only within one cell: no clock adopts a time from another node, and a clock that is put right goes back (`crdt/src/stamp.rs`).

**Fix.** It came with the fix of TRACE-8, which took the times of cells for a logical clock. They are not one. Now a bar is put past every invite that its depot knows of, and an invite names the latest bar if its depot's clock is not past that (`members/src/barring.rs`). An invite that 0.7.0 makes still goes by its depot's clock.

To have each invite list the revocations that it has seen would need no clock at all, but would grow with every run of a depot that has revoked a node.

**Tests.** `new_invite_lets_in_a_tablet_that_a_depot_with_a_fast_clock_has_revoked`, `new_invite_lets_in_a_tablet_that_was_revoked_before_the_depots_clock_was_put_right`, and the control `new_invite_lets_in_a_tablet_that_another_depot_has_revoked`.
