# LEFT-12: the status counted lost updates that the list hides

- **Found by:** a model-run reading of the journal and the manual.
- **How it showed:** After a tablet had written an archived value again, the list was empty and the status counted one.
- **Cause:** The count went by the index alone.
- **Fix:** It reads the rows that have archived entries, as the list does.
- **Cost:** Those reads, which were not measured.
- **Test:** `status_counts_no_archived_entry_that_the_list_hides`.
