# USER-4 (open): a new tablet is sent the values of rows that have left its scope

- **Found by:** a model-run trial of the product as a buyer would make it.
- **How it shows:** 50 rows move from scope 1 to 99, and a tablet then joins scope 1. It shows no row, and has all 50 notes in its files.
- **Cause:** A move erases nothing in the old scope, and every holder of a scope has all of its cells.
- **Open.** [The values that a row leaves behind](../left-values.md) has the designs. The manual now says what happens.
- **Test:** `--case USER-4` is expected to fail.
