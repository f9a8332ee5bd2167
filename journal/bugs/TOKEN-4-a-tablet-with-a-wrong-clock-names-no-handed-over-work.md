# TOKEN-4: a tablet whose clock is a month ahead counts as delivered without its handed-over work

**Found by** an independent model-run test of the fixes to wipes, marks and deleted attachments.

**How it showed.** As [PAWL-8](PAWL-8-work-that-another-node-has-counts-as-delivered.md) (a), with the tablet's clock 40 days ahead. `delivered_through` passed a commit that was only on a cut-off regional depot. office.md says that other nodes' clocks may be wrong. 0.7.0 does so whatever the clock says.

**Cause.** Read, and the control agrees. `own_proviso` (`net/src/fleet/office/provisos.rs`) judges by the author's own clock whether its rights have lapsed, and then names no writes.

**Fix.** The tablet always names those writes, and the full depot judges the lapse by its own clock.

**Tests.** `--case TOKEN-4`. The control is in `cases_office_marks_after_a_hand_over.py`.
