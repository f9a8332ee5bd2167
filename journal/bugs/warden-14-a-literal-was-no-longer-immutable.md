# WARDEN-14: a literal was no longer immutable

Found by an independent model-run check of the fix of [WARDEN-5](warden-5-a-stored-literal-ran-code-as-its-reader.md).

**How it showed.** A column was an array of a domain whose check calls a user's function. An index with `WHERE tags <> '{}'` failed with `42P17`, as did such a generated column.
A folder of 0.6.0 that had both opened and worked, but its dump could not be restored.

**Cause.** That fix turns the literal into a cast from text, which runs with the statement and is not immutable.

**Fix.** The empty array, which runs no check, is a constant again. Any other such literal is read when the index or the column is defined, with the rights of the table's owner, and its value is stored.
To read it without its checks would have run no code at all, but would have taken a value that PostgreSQL refuses.

**Tests.** `--case WARDEN-14`.
