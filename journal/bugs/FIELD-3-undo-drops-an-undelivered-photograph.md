# FIELD-3: an undo gave NULL for a photograph that was still on its tablet

- **Found by:** an independent model-run test of field use.
- **How it showed:** A depot deleted 21 rows by mistake, one of them before its attachment had come. The undo first failed, and since MERGE-17 gave NULL. The tablet then freed the only copy.
- **Cause:** A written row needed the bytes, and a blob is named by its row, which an undo gives a new id. A depot with `--attachments-mb` lacks nearly all bytes.
- **Fix:** The undo writes the reference alone. A tablet remembers what it still owed when the row let go of it, and keeps the file for the history's days if a peer made the delete. It gives the file its new name
  when a depot's write refers to the same bytes. A keeper looks in its history (`blobs/restored.rs`).
- **Not chosen:** Keepers could fetch whatever their history refers to. Every deleted photograph would then cross the link, and an offline tablet could not free one.
- **What failed:** The depot's backup took the attachment for one that it had written and lost.
- **Test:** `--case FIELD-3`.
- **Cost:** A tablet keeps such a file for 30 days. After each merge with large values it looks up what it owes. A keeper reads its history's list of large values when nobody can supply a depot's write. None of that was timed.
- **What is left** is in [CORE-130](CORE-130-an-undo-out-of-a-tablets-sight.md).
- **On a strict depot** such an undo failed with `58000`, since the peers asked for the bytes. Each part of a strict commit now names the attachments that its writer lacks too, and nobody waits for those.
