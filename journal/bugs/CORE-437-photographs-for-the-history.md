# CORE-433, 434, 437 and 439: photographs that are fetched for the history

**Found by** an independent model-run test of CORE-130's fix, which caused 434 and 437.

| Bug | How it showed, and why | Fix |
| --- | --- | --- |
| CORE-437 | `reached_depot()` stayed false if it was called during the delivery. It read from disk a record that a receipt had just removed, and the offer was not made twice. | It looks only at attachments that had rows, and such a record is not read back. |
| CORE-434 | The file outlived `--history-days 0`, since it was kept for a week as one that had come before its row. | An offered file that the history refers to gets no such record. |
| CORE-439 | A depot cleared a photograph, undid that, and deleted the row. It did not fetch the file, since it was now the author and had made the delete. | A depot's write is always fetched. |

**Tests.** `--case photos_watched_deliveries` and `--case undo_photos_in_history`.

**Cost.** A depot with `--attachments-mb` may send a photograph that it has just deleted. After a peer's delete of 4,000 owed files, the first `reached_depot()` took 4.6 to 7 s on a loaded machine.

**CORE-433 is open,** and no fix was built. A keeper whose history lacks the delete calls the offer obsolete: one that joined later, or a regional one after a move. It would have to pass the offer on. Both have expected failures.
