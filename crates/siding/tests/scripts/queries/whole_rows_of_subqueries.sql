-- A whole row is one value, in which NULLs are equal. Only ROW(...) on both sides compares field by field.
SELECT a = b, a.* <> b.*, a <= b, a IN (b, b), a BETWEEN b AND b, a = ROW(1, NULL::int), ROW(a.*) = ROW(b.*)
FROM (SELECT 1 AS x, NULL::int AS y) a, (SELECT 1 AS p, NULL::int AS q) b;
> ?column? bool | ?column? bool | ?column? bool | ?column? bool | ?column? bool | ?column? bool | ?column? bool
> t | f | t | t | t | t | NULL
