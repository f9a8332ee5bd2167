-- A correlated subquery reads a query of WITH no further than it needs to.
CREATE TABLE t AS SELECT * FROM (VALUES (7), (3), (7), (9)) v (id);
> SELECT 4
WITH w AS MATERIALIZED (SELECT i, 1000 / (500 - i) AS z FROM generate_series(1, 1000) i)
SELECT id, (SELECT z FROM w WHERE i = id LIMIT 1), EXISTS (SELECT FROM w WHERE i % 10 = id AND i > 10 * id) FROM t;
> id int4 | z int4 | exists bool
> 7 | 2 | t
> 3 | 2 | t
> 7 | 2 | t
> 9 | 2 | t
WITH w AS MATERIALIZED (SELECT i, 1000 / (500 - i) AS z FROM generate_series(1, 1000) i)
SELECT id, (SELECT z FROM w WHERE i = 100 * id LIMIT 1) FROM t;
> ERROR 22012
CREATE SEQUENCE s;
> CREATE SEQUENCE
WITH w AS (SELECT nextval('s') AS n FROM generate_series(1, 1000))
SELECT id, (SELECT n FROM w WHERE n = id LIMIT 1) FROM t;
> id int4 | n int8
> 7 | 7
> 3 | 3
> 7 | 7
> 9 | 9
SELECT currval('s');
> currval int8
> 9
-- Searches that stop early and ones that do not share the rows.
WITH w AS MATERIALIZED (SELECT i, nullif(i % 10, 0) AS k FROM generate_series(1, 40) i)
SELECT id, ARRAY(SELECT i FROM w WHERE k = nullif(id, 9) LIMIT id), ARRAY(SELECT i FROM w WHERE k = id LIMIT 1 OFFSET id / 3) FROM t;
> id int4 | array _int4 | array _int4
> 7 | {7,17,27,37} | {27}
> 3 | {3,13,23} | {13}
> 7 | {7,17,27,37} | {27}
> 9 | {} | {39}
SELECT id, (WITH w AS MATERIALIZED (SELECT i, i * id AS z FROM generate_series(1, 5) i)
            SELECT sum((SELECT z FROM w WHERE i = j LIMIT 1)) FROM generate_series(2, 3) j) FROM t;
> id int4 | sum int8
> 7 | 35
> 3 | 15
> 7 | 35
> 9 | 45
