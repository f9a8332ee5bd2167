# PAWL-2: a deleted row's photograph is owed for ever if no full depot keeps attachments

**Found by** an independent model-run test of the fixes to what counts as safe.

**How it showed.** The head office has `--attachments-mb`, and two regional depots with `--history-days 0` are the keepers. Live photographs become safe. A tablet deletes a row whose photograph is half sent. Its `reached_depot()` and `is_safe()` then stay false with every node connected. On 0.7.0 both become true.

**Cause.** Read, and the control agrees. The fix of CREW-3 has a regional depot with no history sign for a file with no row only after a full depot has (`leaves_to_full_depot` in `sync/src/blobs/keeping.rs`, and `finding` in `receipts.rs`). A full depot that is no keeper never signs.

**Fix.** A regional depot does not wait for a full one if all that it hears from have a limit on attachments. It then signs as it did in 0.7.0.

**Tests.** `--case PAWL-2`. The control is in `cases_safety_photos_with_no_full_keeper.py`.
