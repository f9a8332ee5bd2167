# CORE-130: a tablet never supplied a photograph whose undo it could not see

- **Found by:** an independent model-run test of FIELD-3's fix.
- **How it showed:** A row moved to another scope and was deleted while its photograph was only on the tablet. After the undo, `reached_depot()` was true and no depot ever got the bytes. A tablet that lost the scope of a deleted row freed the file.
- **Cause:** A keeper called the offer obsolete, since no row referred to it. FIELD-3's fix waited for the tablet to hear of the new row, which was in a scope that it lacked.
- **Fix:** An attachment stays owed if a peer has removed it, and is owed again if its holder drops the scope. A keeper fetches such an offer before it calls it obsolete, if its history has the value or an undo has written it (`blobs/restored.rs`).
  No message or record has a new shape.
- **What failed:** Only to keep the file: nobody asked for it. The wrong guess was that this needed a question by content, but the old name does as well.
  Then to fetch only those of moved rows: the delete reaches the old scope too, so the tablet stopped offering. The first new cases hid that, since a depot goes on wanting a deleted row's bytes for up to 5 s. They now restart it.
- **Test:** `--case CORE-130`.
- **Cost:** Such a photograph crosses the link even if nobody undoes its delete, and perhaps twice if somebody does so meanwhile. `reached_depot()` waits for it, and looks up the row of each owed file. If the only copy is damaged and behind a relay, that wait is ten minutes.
  Each offer with no row costs a keeper a pass over its wants. None of that was timed.
- **What is left:** Two kinds are sent only after an undo, and so are listed as `incomplete` if the tablet is wiped first. One is what the tablet itself has removed, which it must be able to free while offline.
  The other is in a row that every node holds, for which only a full depot could answer (`deleted_photograph_of_an_unscoped_table_outlasts_its_tablet`).

**Fixed in 0.6.0,** with CORE-433, and that code is gone: [Custody follows the file](../custody-follows-the-file.md). Both kinds are now owed like any other.
