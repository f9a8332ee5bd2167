# PAWL-9: a mate of 0.7.0 marks an upgraded tablet without its word

**Found by** an independent model-run test of the fixes to what counts as safe.

**How it showed.** As GRANT-17, with the tablet and the office both upgraded, as `docs/office.md` advises before a wipe on this time alone. The tablet's mate still runs 0.7.0. The office says that the tablet has delivered, the tablet is wiped, and after an undelete the photograph gives `58P01`. By reading, any depot of 0.7.0 that the tablet meets does the same.

**Cause.** Read, and the control agrees. `mark_others` (`net/src/fleet/office/marks.rs`) takes marks from a peer of level 1, which never asks for the word, even for an author of level 2.

**Fix.** A peer of an earlier level is not believed about an author of this one.

**Cost.** An upgraded tablet has no new time through a mate or a depot of 0.7.0.

**Tests.** `--case PAWL-9`. The control is in `cases_office_marks_of_an_old_mate.py`.
