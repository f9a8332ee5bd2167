# SQL-4: small groups escape the memory limit

**How it showed.** `string_agg`, `array_agg` and `json_agg` over groups of fewer than 32 rows took 2.2 GB where a statement may have 160 MB.

**Cause.** An accumulator's size was read at each 32nd row. `min` and `max` did not count the value that they keep at all.

**Fix.** It is read at every row, and they count it.

**Tests.** The case of SQL-4, which now has `max` too.

**Cost.** One more call for each row and aggregate, not measured. A report that only fitted because it was not counted now fails with 53200.
