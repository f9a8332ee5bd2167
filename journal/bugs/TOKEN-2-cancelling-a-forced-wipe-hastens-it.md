# TOKEN-2: cancelling a forced wipe hastens it

**Found by** an independent model-run test of the fixes to wipes, marks and deleted attachments.

**How it showed.** A `statement_timeout` of 300 ms fired while the halted depot was delivering a commit that needed 4 s. The call succeeded at once, the depot was wiped, and the commit was nowhere. With no timeout it arrives. 0.7.0 does not wait at all.

**Cause.** Read, and the control agrees. `halt` (`net/src/fleet/retirement.rs`) stops waiting when the call is cancelled or the caller is stopping, and `Network::revoke` then goes on to give the order.

**Fix.** A call that is cancelled during the wait fails, and revokes nothing.

**Tests.** `--case TOKEN-2`. The control is `depot_that_is_wiped_by_force_gets_time_to_deliver_an_ordinary_large_value`.
