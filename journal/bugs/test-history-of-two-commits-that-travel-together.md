# A case of the history failed now and then

- **Found by:** a run of the history's cases.
- **How it showed:** `rows_that_get_new_ids_leave_no_entry` failed in about half of its runs.
- **Cause:** Its set-up. An insert and an update could reach the second depot together, so the two histories differed before the step under test. A first guess, that the table came with the first copy, was wrong.
- **Fix:** It syncs between the two. Its assertions are unchanged, and it then passed 10 of 10. A second model agreed.
