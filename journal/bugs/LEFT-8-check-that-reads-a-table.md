# LEFT-8: a CHECK whose function reads a table is not judged after a merge

- **Found by:** a model-run reading of the journal.
- **How it showed:** Two valid edits merged into a row that breaks such a check, and nothing was listed.
- **Cause:** The judge may read no table, so that every node gives the same verdict.
- **Fix:** Each read of the list judges such a check against the reader's snapshot, for the rows whose inputs different writers have set. That is a function of the documents, so nodes with the same data agree, and rows that earlier releases merged are covered.
- **Rejected:** A verdict from the time of the merge depends on the order of arrival. Judging every row would list a table's whole past when a limit is lowered, which PostgreSQL allows. Stored suspects would miss the node that wrote a row last.
- **Cost:** A scan of the table at each read of the list, if a check of several columns, or of a sum, calls a function whose text names a table. It was not measured. The read fails with `55P03` while that table is locked.
- **Test:** `--case LEFT-8`.
