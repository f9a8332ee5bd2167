# OFFICE-11: an import copied NULLs for a replaced column

Found by an independent model-run test that moved a Django application to Siding.

**How it showed.** An import waited for a migration that replaced a column by a namesake, copied NULL for every row, and reported success.

**Cause.** After its locks the import checked whether a table had been replaced since its snapshot, but not a column.

**Fix.** It compares each column's name in the snapshot with its name now, and takes a new snapshot if one differs.

**Tests.** `import_that_begins_while_a_column_is_being_replaced_has_its_old_or_new_values`.
