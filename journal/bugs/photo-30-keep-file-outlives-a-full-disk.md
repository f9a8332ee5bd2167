# PHOTO-30: a photograph was never freed if its last receipt came on a full disk

**How it showed.** The fault run failed `PhotosFreed`. A tablet that had lost a scope kept two attachments which three depots had.

**Cause.** Keep files are removed after the records have been saved. If the save failed, it was tried again, but the list of keep files to remove was
forgotten until the next start.

**Fix.** After a failure those blobs count as unsaved again.

**Tests.** `receipts_that_come_on_a_full_disk_free_the_photograph`.

**Cost, and what is left.** None.
