# TOKEN-6: a keeper with no history frees deleted attachments after its clock has been put right

**Found by** an independent model-run test of the fixes to wipes, marks and deleted attachments.

**How it showed.** Two keepers first started with `--history-days 0` while their clocks were an hour ahead. The clocks were put right before anything was written. They then signed for a photograph while the head office was down, and freed it at its delete. An undo on the head office brought back a row whose photograph gives `58P01`. 0.7.0 does so whatever the clocks say.

**Cause.** Read, and the control agrees. `OthersHistory::life` (`sync/src/blobs/undo_days.rs`) keeps only the files that were taken after `erased_at`, and that time is stored once by the wall clock. So it lasts for as long as the clock was ahead.

**Fix.** No times are compared. The start with no history takes the time off each record that there is.

**Tests.** `--case TOKEN-6`. The control is in `cases_photos_keepers_with_corrected_clocks.py`.
