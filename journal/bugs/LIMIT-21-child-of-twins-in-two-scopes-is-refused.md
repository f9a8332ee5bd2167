# LIMIT-21: a child of a key that two scopes have is refused

- **Found by:** a model-run reading of the journal and the manual.
- **How it showed:** The insert fails with `42501` until one parent is renumbered or deleted.
- **Cause:** The statement names only the key, and both rows have it.
- **Fix:** There is none. The same statement on the same rows may mean either parent, so any choice of scope gives some row to the wrong crew. To keep it on the depots was tried, and caused PROM-4. The error names the repair.
- **Cost:** None.
- **Test:** The cases of PROM-4.
