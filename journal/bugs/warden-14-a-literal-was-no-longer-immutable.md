# WARDEN-14: a literal was no longer immutable

Found by an independent model-run check of the fix of [WARDEN-5](warden-5-a-stored-literal-ran-code-as-its-reader.md).

**How it showed.** A column was an array of a domain whose check calls a user's function. An index with `WHERE tags <> '{}'` failed with `42P17`, as did such a generated column.
A folder of 0.6.0 that had both opened and worked, but its dump could not be restored.

**Cause.** That fix turns the literal into a cast from text, which runs with the statement and is not immutable.

**Fix.** The empty array, which runs no check, is a constant again. Any other such literal is still refused there.

**Tests.** `index_and_generated_column_may_compare_with_an_array_of_a_checked_domain`.
