# LEFT-8: a CHECK whose function reads a table is not judged after a merge

- **Found by:** a model-run reading of the journal.
- **How it showed:** Two valid edits merged into a row that breaks such a check, and nothing was listed.
- **Cause:** The judge may read no table, so that every node gives the same verdict.
- **Fix:** None, and none was built. A verdict from the time of the merge depends on the order of arrival, so nodes would list different rows for good. One from the present needs all rows judged again at each read of the list, or after each write of any table that the function may read. A tablet may also lack the rows that it reads. The second way could work for tables that every node has whole.
- **Cost:** None.
- **Test:** `broken_check_that_looks_a_limit_up_is_not_listed` is expected to fail.
