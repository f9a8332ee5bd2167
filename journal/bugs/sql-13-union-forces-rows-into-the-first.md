# SQL-13: union forces rows into the first

**How it showed.** `to_json` of a UNION ALL of whole rows gave every row the first one's names and types, and `row = ROW(1, 2.4)` rounded and matched.

**Cause.** Rows were cast to the first one's type, or the other side's, as an assignment would.

**Fix.** Rows with different field types, and arrays of them, are plain `record`. Rows that differ only in names are left as they are. A comparison
allows only implicit casts and applies no modifier.

**Tests.** The case of SQL-13, and the script `queries/anonymous_rows`.

**Cost.** None.

**Later.** Plain `record` hides the fields, so `(r).id` failed even if the rows differed only as `varchar` and `text`. Fields that differ only in length,
scale or integer width now share the wider type. A recursive term's rows were also still rounded to the seed's scale. See the script
`queries/similar_anonymous_rows`.

Rows with truly unlike fields were then judged by their types before the query ran. That refused unions which PostgreSQL answers, and let DISTINCT and ORDER BY
tell `ROW(2)` from `ROW(2.0)`. They are now judged as PostgreSQL judges them, when they are used. A comparison fails with 42804 if it gets as far as the unlike
fields, and reading a field fails if it has not the first row's type. A hash table over such rows also keeps its keys in order, to find the pairs that it would
never compare. A recursive term with other rows than its seed is bound again. Fields that differ only as `integer` and `bigint`, or `text` and `varchar`, compare
by value, where PostgreSQL fails. See the cases `unlike_anonymous_rows_are_told_apart` and `unlike_anonymous_rows_are_refused`, and the script
`queries/unlike_anonymous_rows`. The ordered keys cost time and memory, but only for columns of plain `record`.

The ordered copy of a hash table's keys, by which unlike rows are found, was at first not charged to the statement's memory. It is now.
