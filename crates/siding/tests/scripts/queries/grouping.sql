CREATE TABLE t (id int PRIMARY KEY, a int, b text, j json);
> CREATE TABLE
INSERT INTO t VALUES (1, 1, 'x', '{}'), (2, 1, 'y', '[]'), (3, 2, 'x', '1'), (4, NULL, NULL, NULL);
> INSERT 0 4

-- What may follow GROUP BY.
SELECT b FROM t GROUP BY a;
> ERROR 42803
SELECT a, count(*) FROM t;
> ERROR 42803
SELECT a FROM t GROUP BY a + 1;
> ERROR 42803
SELECT (a + 1) * 2 FROM t GROUP BY a + 1 ORDER BY a + 1;
> ?column? int4
> 4
> 6
> NULL
SELECT (SELECT b) FROM t GROUP BY a;
> ERROR 42803
SELECT (SELECT t.a + 1), (SELECT max(t.id)) FROM t GROUP BY a ORDER BY 1;
> ?column? int4 | max int4
> 2 | 2
> 3 | 3
> NULL | 4
SELECT (SELECT max(id) FROM t v WHERE v.a = t.a), count(*) FROM t GROUP BY (SELECT max(id) FROM t v WHERE v.a = t.a) ORDER BY 1;
> max int4 | count int8
> 2 | 2
> 3 | 1
> NULL | 1
SELECT t.*, count(*) FROM t JOIN t v USING (a) GROUP BY t.id ORDER BY t.id;
> id int4 | a int4 | b text | j json | count int8
> 1 | 1 | x | {} | 2
> 2 | 1 | y | [] | 2
> 3 | 2 | x | 1 | 1
SELECT b FROM t GROUP BY ROLLUP (id);
> ERROR 42803
SELECT 1 FROM t GROUP BY j;
> ERROR 42883
SELECT 1 FROM t HAVING count(*) > 9;
> ?column? int4
SELECT 1 FROM t WHERE false HAVING true;
> ?column? int4
> 1
SELECT count(*) FROM t WHERE false GROUP BY ();
> count int8
> 0
SELECT a, count(*) FROM t WHERE false GROUP BY GROUPING SETS (a, (), ());
> a int4 | count int8
> NULL | 0
> NULL | 0
SELECT a, b, grouping(a, b), sum(id) FROM t GROUP BY CUBE ((a, b), a) HAVING a IS NULL ORDER BY 3, 2, 4;
> a int4 | b text | grouping int4 | sum int8
> NULL | NULL | 0 | 4
> NULL | NULL | 0 | 4
> NULL | NULL | 1 | 4
> NULL | NULL | 3 | 10
SELECT grouping(b) FROM t GROUP BY a;
> ERROR 42803
SELECT unnest(ARRAY[a, id]) AS n, count(*) FROM t GROUP BY 1 ORDER BY 1;
> n int4 | count int8
> 1 | 3
> 2 | 2
> 3 | 1
> 4 | 1
> NULL | 1

-- Where aggregates may be.
SELECT 1 FROM t WHERE count(*) > 0;
> ERROR 42803
SELECT 1 FROM t GROUP BY count(*);
> ERROR 42803
SELECT count(*) FROM t GROUP BY 1;
> ERROR 42803
SELECT max(count(*)) FROM t;
> ERROR 42803
SELECT max(rank() OVER ()) FROM t;
> ERROR 42803
SELECT 1 FROM t JOIN t v ON count(*) > 0;
> ERROR 42803
SELECT a FROM t GROUP BY a HAVING EXISTS (SELECT FROM t v WHERE v.id = sum(t.id)) ORDER BY a;
> a int4
> 1
> 2
> NULL
SELECT 1 FROM t WHERE EXISTS (SELECT max(t.a));
> ERROR 42803
SELECT count() FROM t;
> ERROR 42809
SELECT abs(DISTINCT a) FROM t;
> ERROR 42809
SELECT abs(a) OVER () FROM t;
> ERROR 42809
SELECT array_agg(DISTINCT a ORDER BY id) FROM t;
> ERROR 42P10
SELECT array_agg(DISTINCT a), string_agg(b, ',' ORDER BY id DESC), mode() WITHIN GROUP (ORDER BY b) FROM t;
> array_agg _int4 | string_agg text | mode text
> {1,2,NULL} | x,y,x | x
SELECT array_agg(id) FROM (SELECT id FROM t ORDER BY id DESC) s;
> array_agg _int4
> {4,3,2,1}
SELECT sum(a) WITHIN GROUP (ORDER BY a) FROM t;
> ERROR 42883
SELECT count(NULL), count('x'), max('x') FROM t;
> count int8 | count int8 | max text
> 0 | 4 | x

-- DISTINCT.
SELECT DISTINCT a FROM t ORDER BY id;
> ERROR 42P10
SELECT DISTINCT j FROM t;
> ERROR 42883
SELECT DISTINCT ON (a) a, id FROM t ORDER BY a, id DESC;
> a int4 | id int4
> 1 | 2
> 2 | 3
> NULL | 4
SELECT DISTINCT ON (b, a) id FROM t ORDER BY a, b, id;
> id int4
> 1
> 2
> 3
> 4
SELECT DISTINCT ON (a) id FROM t ORDER BY id;
> ERROR 42P10

-- Windows.
SELECT id, sum(id) OVER w, rank() OVER (w ORDER BY id DESC), count(*) OVER (v ROWS 1 PRECEDING)
FROM t WINDOW w AS (PARTITION BY a), v AS (w ORDER BY id) ORDER BY id;
> id int4 | sum int8 | rank int8 | count int8
> 1 | 3 | 2 | 1
> 2 | 3 | 1 | 2
> 3 | 3 | 1 | 1
> 4 | 4 | 1 | 1
SELECT a, sum(sum(id)) OVER (ORDER BY count(*), a) FROM t GROUP BY a ORDER BY rank() OVER (ORDER BY a DESC);
> a int4 | sum numeric
> NULL | 7
> 2 | 3
> 1 | 10
SELECT * FROM (SELECT id, a, row_number() OVER (PARTITION BY a ORDER BY id DESC) AS n FROM t) s WHERE id = 1 AND a = 1;
> id int4 | a int4 | n int8
> 1 | 1 | 2
SELECT rank() FROM t;
> ERROR 42809
SELECT rank() OVER missing FROM t;
> ERROR 42704
SELECT 1 FROM t WHERE rank() OVER () > 1;
> ERROR 42P20
SELECT sum(rank() OVER ()) OVER () FROM t;
> ERROR 42P20
SELECT rank() OVER (w PARTITION BY b) FROM t WINDOW w AS (ORDER BY a);
> ERROR 42P20
SELECT sum(a) OVER (ROWS -1 PRECEDING) FROM t;
> ERROR 22013
SELECT sum(a) OVER (ROWS NULL PRECEDING) FROM t;
> ERROR 22004
SELECT sum(a) OVER (ROWS a PRECEDING) FROM t;
> ERROR 42P10
SELECT sum(a) OVER (RANGE 1 PRECEDING) FROM t;
> ERROR 42P20
SELECT sum(a) OVER (ORDER BY b RANGE 1 PRECEDING) FROM t;
> ERROR 0A000
SELECT sum(a) OVER (GROUPS 1 PRECEDING) FROM t;
> ERROR 42P20
SELECT ntile(0) OVER () FROM t;
> ERROR 22014
SELECT count(*) OVER (ORDER BY n RANGE BETWEEN 5 PRECEDING AND 5 FOLLOWING)
FROM (VALUES (-9223372036854775807), (9223372036854775806), (9223372036854775807)) v (n) ORDER BY n;
> count int8
> 1
> 2
> 2

-- Sets in the select list.
SELECT generate_series(1, 2), generate_series(1, 3), unnest(ARRAY[generate_series(7, 8)]);
> generate_series int4 | generate_series int4 | unnest int4
> 1 | 1 | 7
> 2 | 2 | 8
> NULL | 3 | NULL
SELECT id, generate_series(1, a) FROM t ORDER BY id DESC, 2 LIMIT 3;
> id int4 | generate_series int4
> 3 | 1
> 3 | 2
> 2 | 1
SELECT (json_each('{"a": 1, "b": 2}')).*;
> key text | value json
> a | 1
> b | 2
SELECT count(*), generate_series(1, 2) FROM t;
> count int8 | generate_series int4
> 4 | 1
> 4 | 2
SELECT 1 FROM t WHERE generate_series(1, 2) = 1;
> ERROR 0A000
SELECT CASE WHEN true THEN generate_series(1, 2) END;
> ERROR 0A000
SELECT sum(generate_series(1, 2));
> ERROR 0A000
SELECT DISTINCT ON (a) a, generate_series(1, 2) FROM t ORDER BY a;
> a int4 | generate_series int4
> 1 | 1
> 1 | 2
> 2 | 1
> 2 | 2
> NULL | 1
> NULL | 2
SELECT 1 AS one, a FROM t WHERE id = 1 GROUP BY GROUPING SETS (1, 2) ORDER BY 1;
> one int4 | a int4
> 1 | NULL
> NULL | 1
SELECT a AS x, a AS y FROM t WHERE id = 1 GROUP BY x, ROLLUP (y);
> x int4 | y int4
> 1 | 1
> 1 | NULL
SELECT DISTINCT a + 1, a + 1, count(*) FROM t GROUP BY 1, 2 ORDER BY 2 LIMIT 2;
> ?column? int4 | ?column? int4 | count int8
> 2 | 2 | 2
> 3 | 3 | 1
SELECT x, y FROM (SELECT a AS x, a AS y FROM t WHERE id = 1) s GROUP BY CUBE (x, y) ORDER BY grouping(x, y);
> x int4 | y int4
> 1 | 1
> 1 | NULL
> NULL | 1
> NULL | NULL
