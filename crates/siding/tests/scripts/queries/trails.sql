-- Needs PostgreSQL 15.3: 15.0 has an internal error when a query reads its own CYCLE column.
CREATE TABLE edges (f int, t int, label varchar(9));
> CREATE TABLE
INSERT INTO edges VALUES (1, 2, 'a'), (1, 3, 'b'), (2, 3, 'c'), (3, 1, 'd');
> INSERT 0 4
WITH RECURSIVE r AS (SELECT * FROM edges WHERE f = 1 UNION ALL SELECT e.* FROM edges e JOIN r ON e.f = r.t AND e.t > 1)
SEARCH DEPTH FIRST BY f, t SET o SELECT * FROM r ORDER BY o;
> f int4 | t int4 | label varchar | o _record
> 1 | 2 | a | {"(1,2)"}
> 2 | 3 | c | {"(1,2)","(2,3)"}
> 1 | 3 | b | {"(1,3)"}
WITH RECURSIVE r(n) AS (SELECT 1::bigint UNION SELECT t FROM r, edges WHERE f = n AND t > 1)
SEARCH BREADTH FIRST BY n SET o SELECT * FROM r ORDER BY o;
> n int8 | o record
> 1 | (0,1)
> 2 | (1,2)
> 3 | (1,3)
> 3 | (2,3)
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT t FROM r JOIN edges ON f = n WHERE NOT looped) CYCLE n SET looped USING path
SELECT * FROM r ORDER BY path;
> n int4 | looped bool | path _record
> 1 | f | {(1)}
> 2 | f | {(1),(2)}
> 3 | f | {(1),(2),(3)}
> 1 | t | {(1),(2),(3),(1)}
> 3 | f | {(1),(3)}
> 1 | t | {(1),(3),(1)}
CREATE VIEW walks AS WITH RECURSIVE r(n) AS (SELECT 3 UNION ALL SELECT * FROM r)
SEARCH BREADTH FIRST BY n SET o CYCLE n SET looped TO 'Y' DEFAULT 'N' USING path SELECT n, looped, o::text FROM r;
> CREATE VIEW
SELECT * FROM walks ORDER BY o;
> n int4 | looped text | o text
> 3 | N | (0,3)
> 3 | Y | (1,3)
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n FROM r) CYCLE m SET c USING p TABLE r;
> ERROR 42601
WITH RECURSIVE r(n) AS (SELECT 1) SEARCH DEPTH FIRST BY n SET o TABLE r;
> ERROR 42601

-- The usual way to tell what an upsert did.
CREATE TABLE stock (item int PRIMARY KEY, count int);
> CREATE TABLE
INSERT INTO stock VALUES (1, 1), (3, 1) RETURNING xmax = 0 AS inserted;
> inserted bool
> t
> t
> INSERT 0 2
INSERT INTO stock VALUES (0, 1), (1, 1), (2, 1), (3, 1) ON CONFLICT (item) DO UPDATE SET count = stock.count + 1
RETURNING item, xmax = 0 AS inserted, stock.xmax::text::int > 0 AS updated;
> item int4 | inserted bool | updated bool
> 0 | t | f
> 1 | f | t
> 2 | t | f
> 3 | f | t
> INSERT 0 4

-- A function of a row and a field of it can be written either way.
CREATE FUNCTION doubled(stock) RETURNS int RETURN $1.count * 2;
> CREATE FUNCTION
SELECT s.doubled, item(s) FROM stock s ORDER BY 2;
> doubled int4 | item int4
> 2 | 0
> 4 | 1
> 2 | 2
> 4 | 3
SELECT s.sum FROM stock s;
> ERROR 42703
