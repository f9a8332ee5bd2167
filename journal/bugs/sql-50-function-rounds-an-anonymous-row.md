# SQL-50: a polymorphic function forced one anonymous row into another's fields

**How it showed.** `ARRAY[ROW(1)] || ROW(2.5)` gave `{(1),(3)}`. So did `array_replace` and the default of `lag`, and `array_position` found a row that was
not there. A recursive query that keeps its path in such an array could round its keys, or fail on a longer string. It came out of looking for SQL-13's kin.

**Cause.** `anyelement` and `anycompatible` stood for the first row's type, and the others were cast to it.

**Fix.** If the rows differ they stand for plain `record`. The functions that search an array, and `min` and `max`, fail on rows that cannot be compared.

**Test.** The script `queries/anonymous_rows_as_arguments`.

**Cost.** `@>`, `<@` and `&&` on arrays of plain `record` compare every pair.
