# SCHEMA-20: a deleted row was listed with the older of two late values

**How it showed.** The second part of `siding-lab migrations` found an acknowledged value that was in no table and in no entry.

**Cause.** A row had late writes in two cells with one name, from before and after a column was replaced or rewritten. The entry of a deleted row showed
whichever cell had the greater id.

**Fix.** It shows the later write, as that of a living row does.

**Test.** `deleted_row_is_listed_with_its_last_write`. It needs the fix of SCHEMA-19 to keep both writes. It cost nothing.
