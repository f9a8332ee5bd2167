# SPUR-3: a distrust or a revocation makes `delivered_through` pass a lost scope's work

**Found by** an independent model-run test of the late fixes to repairs, backups and `delivered_through`.

**How it showed.** As (b) of [PAWL-8](PAWL-8-work-that-another-node-has-counts-as-delivered.md), but the tablet is distrusted or revoked after its mate has called. The time then passes its commit, which the office lacks. 0.7.0 has it too.

**Cause.** Read, and the control agrees. Only `take_in_marks` has the guard. `review_marks` (`net/src/fleet/office/delivered.rs`) joins the regions' marks that are in the ledger already, and `join_regions` stops waiting for a lost scope once `lapses_at` is set.

**Fix.** The regions' marks are joined past a lost scope only if the lapse is a hand-over, and so not for a node that is shut out or distrusted. Our first attempt ignored every lapse, and the time then stood still after an honest hand-over.

**Tests.** `--case SPUR-3`. The control is in `cases_office_marks_and_a_later_distrust.py`.
