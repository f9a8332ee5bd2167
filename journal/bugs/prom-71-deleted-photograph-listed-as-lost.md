# PROM-71: a deleted photograph is listed as lost until the delete arrives

**How it shows.** A depot has a row but not yet its attachment. The tablet deletes the row and frees the file, and the delete is part of a backlog on a slow link. Meanwhile the depot lists the row as
`incomplete`. The entry goes when the delete comes, and nothing is lost. The fault run met it in seed 57022, and has excused it since (`listed_losses` in `lab/src/faults/check/photos.rs`).
That excuse must stay while this is open.

**Cause.** The author answers that it lacks the bytes, which is true, and does not say why. The answer travels apart from the rows, and so passes the delete.

**No fix has been tried.** The author could keep its denial back while it has a delete or a newer value of that cell. A keeper would then have to stop taking its plain `Lacks` for one.

**Test.** `deleted_photograph_is_listed_as_lost_until_the_delete_arrives` is expected to fail. It runs by hand, since it must see the entry in time.
