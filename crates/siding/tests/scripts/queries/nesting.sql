CREATE TABLE tree (id int PRIMARY KEY, parent int);
> CREATE TABLE
INSERT INTO tree VALUES (1, NULL), (2, 1), (3, 1), (4, 2), (5, 4);
> INSERT 0 5
CREATE SEQUENCE s;
> CREATE SEQUENCE

-- Set operations and VALUES.
SELECT 1 UNION SELECT 2.5 UNION SELECT '3' ORDER BY 1;
> ?column? numeric
> 1
> 2.5
> 3
SELECT NULL UNION ALL SELECT NULL;
> ?column? text
> NULL
> NULL
SELECT 'a'::varchar(3) AS v UNION SELECT 'b'::varchar(3) ORDER BY v DESC;
> v varchar
> b
> a
SELECT 1 UNION SELECT 1, 2;
> ERROR 42601
SELECT 1 UNION SELECT 'a'::text;
> ERROR 42804
SELECT 1 AS n UNION SELECT 2 ORDER BY n + 1;
> ERROR 0A000
SELECT '1'::json UNION SELECT '2';
> ERROR 42883
SELECT UNION SELECT;
>
>
VALUES (1, 'a'), (2.5, NULL) ORDER BY column1 + 1 DESC LIMIT 1;
> column1 numeric | column2 text
> 2.5 | NULL
VALUES (1), (1, 2);
> ERROR 42601
VALUES (DEFAULT);
> ERROR 42601

-- LIMIT.
SELECT id FROM tree ORDER BY id LIMIT (SELECT 2) OFFSET NULL;
> id int4
> 1
> 2
SELECT id FROM tree ORDER BY id LIMIT 1.6 OFFSET 9223372036854775807;
> id int4
SELECT id FROM tree LIMIT -1;
> ERROR 2201W
SELECT id FROM tree OFFSET -1;
> ERROR 2201X
SELECT id FROM tree LIMIT id;
> ERROR 42P10
SELECT id, ARRAY(SELECT v.id FROM tree v ORDER BY 1 LIMIT tree.id - 1) FROM tree ORDER BY id;
> id int4 | array _int4
> 1 | {}
> 2 | {1}
> 3 | {1,2}
> 4 | {1,2,3}
> 5 | {1,2,3,4}

-- Subqueries.
SELECT (SELECT id FROM tree);
> ERROR 21000
SELECT (SELECT 1, 2);
> ERROR 42601
SELECT 1 IN (SELECT 1, 2);
> ERROR 42601
SELECT '2' IN (SELECT id FROM tree), 9 NOT IN (SELECT parent FROM tree), NULL::int IN (SELECT 1 WHERE false);
> ?column? bool | ?column? bool | ?column? bool
> t | NULL | f
SELECT (2, 1) = (SELECT id, parent FROM tree WHERE id = 2), (2, 1) < (SELECT 2, 2), (1, 1) = (SELECT 1, 1 WHERE false);
> ?column? bool | ?column? bool | ?column? bool
> t | t | NULL
SELECT ARRAY(SELECT ARRAY[id, id] FROM tree ORDER BY id LIMIT 2), ARRAY(SELECT ARRAY[1] WHERE false);
> array _int4 | array _int4
> {{1,1},{2,2}} | {}
SELECT EXISTS (SELECT 1 / 0 FROM tree), 'ab' LIKE ANY (SELECT 'a%');
> exists bool | ?column? bool
> t | t
SELECT id FROM tree t WHERE t IN (SELECT v FROM tree v WHERE id > 3) ORDER BY id;
> id int4
> 4
> 5

-- Volatile functions run as often as in PostgreSQL.
SELECT (SELECT nextval('s')) FROM tree LIMIT 2;
> nextval int8
> 1
> 1
SELECT (SELECT nextval('s') + 0 * parent) FROM tree WHERE parent = 1;
> ?column? int8
> 2
> 3
SELECT n, n FROM (SELECT nextval('s') AS n FROM tree WHERE id < 3) v WHERE n > 0;
> n int8 | n int8
> 4 | 4
> 5 | 5
SELECT nextval('s') FROM tree ORDER BY id DESC LIMIT 2;
> nextval int8
> 6
> 7
SELECT nextval('s') FROM tree ORDER BY 1 DESC LIMIT 1;
> nextval int8
> 12
WITH w AS (SELECT nextval('s') AS n) SELECT a.n, b.n FROM w a, w b;
> n int8 | n int8
> 13 | 13
WITH w AS (SELECT nextval('s') AS n) SELECT (SELECT n + 0 * id FROM w) FROM tree LIMIT 2;
> ?column? int8
> 14
> 14
WITH unread AS (SELECT nextval('s')) SELECT currval('s');
> currval int8
> 14
SELECT count(*) FROM (SELECT nextval('s') FROM tree) v;
> count int8
> 5
SELECT count(*), currval('s') FROM tree a, tree b WHERE nextval('s') > 0;
> count int8 | currval int8
> 25 | 44

-- WITH.
WITH tree AS (SELECT max(id) AS id FROM tree), next (n) AS (SELECT id + 1 FROM tree) SELECT * FROM tree, next;
> id int4 | n int4
> 5 | 6
WITH w AS (SELECT 1 AS n) SELECT (WITH w AS (SELECT n + 1 AS n FROM w) SELECT n FROM w) FROM w;
> n int4
> 2
WITH w AS (SELECT 1), w AS (SELECT 2) TABLE w;
> ERROR 42712
WITH w (a, b) AS (SELECT 1) TABLE w;
> ERROR 42P10
WITH w AS (TABLE w) TABLE w;
> ERROR 42P01
SELECT id, (WITH below AS (SELECT id FROM tree WHERE parent = t.id) SELECT (SELECT count(*) FROM below a, below b))
FROM tree t ORDER BY id;
> id int4 | count int8
> 1 | 4
> 2 | 1
> 3 | 0
> 4 | 1
> 5 | 0

-- Recursion.
WITH RECURSIVE paths AS (
    SELECT id, ARRAY[id] AS path FROM tree WHERE parent IS NULL
    UNION ALL SELECT t.id, path || t.id FROM tree t JOIN paths p ON t.parent = p.id)
SELECT * FROM paths ORDER BY path;
> id int4 | path _int4
> 1 | {1}
> 2 | {1,2}
> 4 | {1,2,4}
> 5 | {1,2,4,5}
> 3 | {1,3}
WITH RECURSIVE endless (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM endless) SELECT * FROM endless LIMIT 2;
> n int4
> 1
> 2
WITH RECURSIVE cycle (n) AS (VALUES (0) UNION SELECT (n + 1) % 3 FROM cycle) SELECT * FROM cycle;
> n int4
> 0
> 1
> 2
WITH RECURSIVE late AS (SELECT * FROM early), early AS (SELECT 1 UNION ALL SELECT 2) TABLE late;
> ?column? int4
> 1
> 2
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL (WITH w AS (TABLE r) SELECT a.n + b.n FROM w a, w b WHERE a.n < 5)) TABLE r;
> n int4
> 1
> 2
> 4
> 8
SELECT id, (WITH RECURSIVE up AS (SELECT t.parent UNION ALL SELECT v.parent FROM tree v JOIN up ON v.id = up.parent)
    SELECT count(parent) FROM up) FROM tree t ORDER BY id;
> id int4 | count int8
> 1 | 0
> 2 | 1
> 3 | 1
> 4 | 2
> 5 | 3
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n::bigint FROM r) TABLE r;
> ERROR 42804
WITH RECURSIVE r (n) AS (SELECT n FROM r UNION ALL SELECT 1) TABLE r;
> ERROR 42P19
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT a.n FROM r a, r b) TABLE r;
> ERROR 42P19
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT max(n) FROM r) TABLE r;
> ERROR 42P19
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT id FROM tree LEFT JOIN r ON true) TABLE r;
> ERROR 42P19
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT id FROM tree WHERE id IN (TABLE r)) TABLE r;
> ERROR 42P19

-- Parameters take their types from their use.
PREPARE p AS SELECT $1, $2 + 1, id FROM tree WHERE id = ANY ($3) AND $4 AND $5 IN (SELECT 1.5) LIMIT $6;
> PREPARE
PREPARE q AS INSERT INTO tree SELECT $1, $2 ON CONFLICT (id) DO UPDATE SET parent = $3;
> PREPARE
SELECT name, parameter_types FROM pg_prepared_statements ORDER BY name;
> name text | parameter_types _regtype
> p | {text,integer,integer[],boolean,numeric,bigint}
> q | {integer,integer,integer}
PREPARE r AS SELECT $2::int;
> ERROR 42P18
