# PROM-71: a deleted photograph was listed as lost until the delete arrived

**How it showed.** A depot had a row but not yet its attachment. The tablet deleted the row and freed the file, and the delete was part of a backlog on a slow link. Meanwhile the depot listed the row as
`incomplete`. The entry went when the delete came, and nothing was lost. The fault run met it in seed 57022.

**Cause.** The author answered that it lacked the bytes, which was true, and did not say why. The answer travels apart from the rows, and so passed the delete.

**Fix.** A question names the write that the asker has. An author that has seen that write overwritten or deleted signs no denial (`is_superseded` in `blobs/reference.rs`).
For an attachment a keeper now counts only a signed denial, and no longer the author's plain `Lacks`. So it asks the author again each time, even if that is a keeper or has offered the blob.

**Tests.** `deleted_photograph_is_listed_as_lost_until_the_delete_arrives`, `overwritten_photograph_is_listed_as_lost_until_the_update_arrives`, and the control
`photograph_that_its_author_lost_is_listed_although_its_row_was_edited`. The first now has the delete wait behind a large value. Behind rows, the answer was often held up too, and the case then passed without the fix.

**Cost.** `Ask` has one more field.

**The fault run** used to excuse such entries (`listed_losses` in `lab/src/faults/check/photos.rs`). That went after 41 clean runs of 9 nodes in a row without it, 20 of them with CI's seed.
