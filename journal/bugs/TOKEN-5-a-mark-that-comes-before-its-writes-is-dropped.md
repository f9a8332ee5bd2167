# TOKEN-5: a mark that comes before the handed-over writes is dropped for good

**Found by** an independent model-run test of the fixes to wipes, marks and deleted attachments.

**How it showed.** A reassigned tablet handed its old scope to a regional depot that was cut off, worked on through the depot of its new scope, and was switched off. The old depot came back, and the office had all of the tablet's work. `delivered_through` stayed before the first commit. It advances in 0.7.0, and did before the provisos.

**Cause.** Read, and the control agrees. `take_in_marks` (`net/src/fleet/office/delivered.rs`) skips a mark whose proviso names writes that the depot lacks, and the mark counts as told. It expects the old depot to bring another. But that does not hold the new scope, so it has no mark of it. Only the tablet's next word helps.

**Open.**

**Tests.** `--case TOKEN-5`. The control is in `cases_office_marks_after_a_hand_over.py`.
