# TOKEN-3: a keeper whose history is full frees a deleted attachment that the head office needs

**Found by** an independent model-run test of the fixes to wipes, marks and deleted attachments.

**How it showed.** All depots had the default 30 days, and two had a small `--history-mb`. They signed for a photograph while the head office was down, and its row was deleted. Other work pushed the delete out of their histories, and both freed the file within seconds. An undo on the head office then brought back a row whose photograph gives `58P01`. With `--history-days 29` they keep it. attachments.md says that a keeper has it for the days of any full depot. 0.7.0 has it too.

**Cause.** Read, and the control agrees. `follow_file` (`sync/src/blobs/rowless.rs`) gives the record no time unless another depot has *more* days, so the file goes with the keeper's own history entry. A keeper whose days are lowered after the delete seems to do the same, which was not tried.

**Fix.** A file has a time of its own whenever another full depot keeps a history. So in a fleet with several, `--history-mb` no longer frees deleted attachments before `--history-days` does.

**Tests.** `--case TOKEN-3`. The control is in `cases_photos_keepers_with_cut_histories.py`.
