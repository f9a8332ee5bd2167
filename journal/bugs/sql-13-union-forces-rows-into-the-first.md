# SQL-13: union forces rows into the first

**How it showed.** `to_json` of a UNION ALL of whole rows gave every row the first one's names and types, and `row = ROW(1, 2.4)` rounded and matched.

**Cause.** Rows were cast to the first one's type, or the other side's, as an assignment would.

**Fix.** Rows with different field types, and arrays of them, are plain `record`. Rows that differ only in names are left as they are. A comparison
allows only implicit casts and applies no modifier. A recursive term whose rows do not fit its seed's without loss fails with 42804, where PostgreSQL
answers.

UNION, INTERSECT and EXCEPT refuse to compare rows with unlike fields. DISTINCT and ORDER BY over such a mixture tell them apart by type,
where PostgreSQL fails.

**Tests.** The case of SQL-13, and the script `queries/anonymous_rows`.

**Cost.** None.

**Later.** Plain `record` hides the fields, so `(r).id` failed even if the rows differed only as `varchar` and `text`. Fields that differ only in length,
scale or integer width now share the wider type. A recursive term's rows were also still rounded to the seed's scale. See the script
`queries/similar_anonymous_rows`.

**Still open.** Rows with truly unlike fields are judged by their types before the query runs, where PostgreSQL judges each comparison. Values compare
without a way to fail. The cases `unlike_anonymous_rows_are_told_apart` and `unlike_anonymous_rows_are_refused` are expected to fail.
