# ENGINE-9: repeated subquery multiplies rows

**How it showed.** A subquery condition that came twice, in HAVING or through a view's column, multiplied rows or failed with XX000.

**Cause.** Both copies became joins, which wrote the same slots.

**Fix.** Only the first use in a frame becomes a join. The others stay conditions, which run in a frame of their own.

**Tests.** The case of ENGINE-9.

**Cost.** None.
