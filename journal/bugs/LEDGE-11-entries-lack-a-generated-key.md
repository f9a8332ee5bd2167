# LEDGE-11: the entries of a row whose primary key is generated have no key

- **Found by:** a model's reading of the code, while it fixed CLASH-3.
- **How it showed:** `row_data` of a lost update, or of a late update of a deleted row, had only the values that were lost.
- **Cause:** An entry takes its key from the row's cells, and a generated column has none.
- **Fix:** A lost update of a row that still exists has the key as that row computes it.
- **What is left:** A delete erases the inputs, and must: they may be a whole document, or what a hash was meant to hide. The delete could leave the computed key in the column's unused cell, with its own version, so that the history takes it for a sign and not for a value that it never had. That changes what a delete writes, and collected rows would need the same. It was not built.
- **Test:** `--case LEDGE-11`, of which one is expected to fail.
