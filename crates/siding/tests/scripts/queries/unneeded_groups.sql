-- What cannot change the answer is not evaluated, and so does not fail.
CREATE TABLE t AS SELECT generate_series(0, 2) AS k;
> SELECT 3
SELECT EXISTS (SELECT 1 FROM t GROUP BY 6 / k), EXISTS (SELECT k FROM t WHERE k > 2 GROUP BY k), EXISTS (SELECT FROM t WHERE k > 2 GROUP BY ());
> exists bool | exists bool | exists bool
> t | f | t
SELECT k FROM t o WHERE EXISTS (SELECT k + 1 FROM t WHERE k > o.k GROUP BY k + 1) ORDER BY 1;
> k int4
> 0
> 1
SELECT 1 AS one FROM t WHERE 1 / k = 1 HAVING 1 < 2;
> one int4
> 1
