-- Needs PostgreSQL 15.3: 15.0 overlooks an unreachable WHEN clause in MERGE.
CREATE TABLE t (
    id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, a int DEFAULT 7, b varchar(3), r int[], j jsonb,
    twice int GENERATED ALWAYS AS (a * 2) STORED);
> CREATE TABLE

-- INSERT.
INSERT INTO t DEFAULT VALUES RETURNING *;
> id int4 | a int4 | b varchar | r _int4 | j jsonb | twice int4
> 1 | 7 | NULL | NULL | NULL | 14
> INSERT 0 1
INSERT INTO t (a, b) VALUES (1.6, 12), (DEFAULT, 'x') RETURNING t.*, a + 1;
> id int4 | a int4 | b varchar | r _int4 | j jsonb | twice int4 | ?column? int4
> 2 | 2 | 12 | NULL | NULL | 4 | 3
> 3 | 7 | x | NULL | NULL | 14 | 8
> INSERT 0 2
INSERT INTO t VALUES (DEFAULT, 3) RETURNING t;
> t user
> (4,3,,,,6)
> INSERT 0 1
INSERT INTO t (r[1], r[2], a) VALUES (5, 6, 1), (7, 8, 2) RETURNING id, r;
> id int4 | r _int4
> 5 | {5,6}
> 6 | {7,8}
> INSERT 0 2
INSERT INTO t (a, j) SELECT '4', '{}' RETURNING id, a, j;
> id int4 | a int4 | j jsonb
> 7 | 4 | {}
> INSERT 0 1
INSERT INTO t (id) VALUES (50);
> ERROR 428C9
INSERT INTO t (id) OVERRIDING SYSTEM VALUE VALUES (50) RETURNING id;
> id int4
> 50
> INSERT 0 1
INSERT INTO t (id) OVERRIDING USER VALUE VALUES (60) RETURNING id;
> id int4
> 8
> INSERT 0 1
INSERT INTO t (twice) VALUES (1);
> ERROR 428C9
INSERT INTO t (b) VALUES ('long');
> ERROR 22001
INSERT INTO t (a) VALUES (true);
> ERROR 42804
INSERT INTO t (a, a) VALUES (1, 2);
> ERROR 42701
INSERT INTO t (a) VALUES (1, 2);
> ERROR 42601
INSERT INTO t (a, b) VALUES (1);
> ERROR 42601
INSERT INTO t (missing) VALUES (1);
> ERROR 42703
INSERT INTO t (a) VALUES (a);
> ERROR 42703
INSERT INTO t (a) VALUES (1) RETURNING count(*);
> ERROR 42803
INSERT INTO t (a) SELECT a FROM t WHERE a = 7;
> INSERT 0 4
INSERT INTO t (a) VALUES (generate_series(1, 2)) RETURNING a;
> a int4
> 1
> 2
> INSERT 0 2

-- UPDATE and DELETE.
UPDATE t SET a = DEFAULT, (b, r[3]) = ('y', 9), j['k'] = '1' WHERE id = 5 RETURNING *;
> id int4 | a int4 | b varchar | r _int4 | j jsonb | twice int4
> 5 | 7 | y | {5,6,9} | {"k": 1} | 14
> UPDATE 1
UPDATE t SET (a, b) = (SELECT max(v.a) + t.id, 'z' FROM t v) WHERE id < 3 RETURNING id, a, b, twice;
> id int4 | a int4 | b varchar | twice int4
> 1 | 8 | z | 16
> 2 | 9 | z | 18
> UPDATE 2
UPDATE t SET (a, b) = (SELECT 1, 'z' WHERE false) WHERE id = 1 RETURNING a, b;
> a int4 | b varchar
> NULL | NULL
> UPDATE 1
UPDATE t SET id = 1;
> ERROR 428C9
UPDATE t SET twice = 1;
> ERROR 428C9
UPDATE t SET a = 1, a = 2;
> ERROR 42601
UPDATE t SET a = max(a);
> ERROR 42803
UPDATE t SET a = v.n FROM (VALUES (2, 20), (2, 20), (99, 30)) v (id, n) WHERE v.id = t.id RETURNING t.id, a, n;
> id int4 | a int4 | n int4
> 2 | 20 | 20
> UPDATE 1
UPDATE t SET a = 1 FROM t;
> ERROR 42712
UPDATE t SET a = 1 FROM (SELECT t.a) v;
> ERROR 42P01
DELETE FROM t x USING t y WHERE x.a = y.a AND x.id > y.id AND x.a = 7;
> DELETE 7

-- ON CONFLICT.
CREATE TABLE u (k int CONSTRAINT by_k PRIMARY KEY, name text, live bool DEFAULT true, n int DEFAULT 0);
> CREATE TABLE
CREATE UNIQUE INDEX ON u (lower(name)) WHERE live;
> CREATE INDEX
INSERT INTO u VALUES (1, 'a'), (1, 'b'), (2, 'A'), (3, 'c') ON CONFLICT DO NOTHING RETURNING *;
> k int4 | name text | live bool | n int4
> 1 | a | t | 0
> 3 | c | t | 0
> INSERT 0 2
INSERT INTO u VALUES (1, 'z') ON CONFLICT ON CONSTRAINT by_k DO UPDATE SET name = u.name || excluded.name RETURNING *;
> k int4 | name text | live bool | n int4
> 1 | az | t | 0
> INSERT 0 1
INSERT INTO u VALUES (9, 'C') ON CONFLICT (lower(name)) WHERE live DO UPDATE SET n = u.n + excluded.k RETURNING *;
> k int4 | name text | live bool | n int4
> 3 | c | t | 9
> INSERT 0 1
INSERT INTO u VALUES (9, 'C') ON CONFLICT (lower(name)) DO NOTHING;
> ERROR 42P10
INSERT INTO u VALUES (9, 'C') ON CONFLICT (k) DO NOTHING;
> ERROR 23505
INSERT INTO u VALUES (1), (1) ON CONFLICT (k) DO UPDATE SET n = 1;
> ERROR 21000
INSERT INTO u VALUES (7), (7) ON CONFLICT (k) DO UPDATE SET n = 1;
> ERROR 21000
INSERT INTO u VALUES (1) ON CONFLICT (k) DO UPDATE SET n = 1 WHERE u.* IS NOT DISTINCT FROM excluded.*;
> INSERT 0 0
INSERT INTO u VALUES (1) ON CONFLICT (k) DO UPDATE SET n = n + 1;
> ERROR 42702
INSERT INTO u VALUES (1) ON CONFLICT DO UPDATE SET n = 1;
> ERROR 42601
INSERT INTO u VALUES (1) ON CONFLICT ON CONSTRAINT missing DO NOTHING;
> ERROR 42704
INSERT INTO u VALUES (1) ON CONFLICT (k) DO UPDATE SET n = 1 RETURNING excluded.n;
> ERROR 42P01

-- MERGE.
MERGE INTO u USING (VALUES (1, 'one'), (3, NULL), (5, 'five')) s (k, name) ON u.k = s.k
WHEN MATCHED AND s.name IS NULL THEN DELETE
WHEN MATCHED THEN UPDATE SET name = s.name
WHEN NOT MATCHED THEN INSERT VALUES (k, name);
> MERGE 3
SELECT * FROM u ORDER BY k;
> k int4 | name text | live bool | n int4
> 1 | one | t | 0
> 5 | five | t | 0
MERGE INTO u USING (VALUES (1), (1)) s (k) ON u.k = s.k WHEN MATCHED THEN UPDATE SET n = 1;
> ERROR 21000
MERGE INTO u USING (VALUES (8)) s (k) ON u.k = s.k WHEN NOT MATCHED THEN INSERT VALUES (u.k);
> ERROR 42P01
MERGE INTO u USING t ON true WHEN MATCHED THEN DELETE WHEN MATCHED THEN DO NOTHING;
> ERROR 42601

-- Writes in WITH see the statement's snapshot, and run to their end.
WITH gone AS (DELETE FROM u RETURNING *), back AS (INSERT INTO u SELECT k + 10, name FROM gone RETURNING k)
SELECT (SELECT count(*) FROM u WHERE k < 10), (SELECT min(k) FROM (SELECT k FROM back LIMIT 0) none);
> count int8 | min int4
> 2 | NULL
SELECT k FROM u ORDER BY k;
> k int4
> 11
> 15
WITH w AS (DELETE FROM u) TABLE w;
> ERROR 0A000
SELECT * FROM (WITH w AS (DELETE FROM u RETURNING k) TABLE w) s;
> ERROR 0A000

-- Referential actions.
CREATE TABLE node (id int PRIMARY KEY, parent int REFERENCES node ON UPDATE CASCADE ON DELETE CASCADE);
> CREATE TABLE
INSERT INTO node VALUES (3, 2), (2, 1), (1, NULL), (4, 4);
> INSERT 0 4
UPDATE node SET id = id + 10;
> UPDATE 4
SELECT * FROM node ORDER BY id;
> id int4 | parent int4
> 11 | NULL
> 12 | 11
> 13 | 12
> 14 | 14
DELETE FROM node WHERE id IN (11, 13);
> DELETE 2
SELECT * FROM node ORDER BY id;
> id int4 | parent int4
> 14 | 14
CREATE TABLE pair (a int, b int, PRIMARY KEY (a, b));
> CREATE TABLE
CREATE TABLE child (a int, b int DEFAULT 0, FOREIGN KEY (a, b) REFERENCES pair ON DELETE SET DEFAULT (b) ON UPDATE SET NULL);
> CREATE TABLE
INSERT INTO pair VALUES (1, 0), (1, 1), (2, 2), (3, 3);
> INSERT 0 4
INSERT INTO child VALUES (1, 1), (2, 2), (3, 3);
> INSERT 0 3
DELETE FROM pair WHERE b = 1;
> DELETE 1
DELETE FROM pair WHERE b = 2;
> ERROR 23503
DELETE FROM pair WHERE b = 0;
> ERROR 23503
UPDATE pair SET b = b + a / 3;
> UPDATE 3
SELECT * FROM child ORDER BY a;
> a int4 | b int4
> 1 | 0
> 2 | 2
> NULL | NULL

-- Views of one table can be written.
CREATE VIEW small AS SELECT k AS key, n, n * 2 AS twice FROM u WHERE n < 5;
> CREATE VIEW
CREATE VIEW checked AS SELECT * FROM small WHERE key > 0 WITH CASCADED CHECK OPTION;
> CREATE VIEW
CREATE VIEW counted AS SELECT count(*) FROM u;
> CREATE VIEW
INSERT INTO small VALUES (20, 9), (21, 1) RETURNING *;
> key int4 | n int4 | twice int4
> 20 | 9 | 18
> 21 | 1 | 2
> INSERT 0 2
UPDATE small s SET n = twice + 1 WHERE s.key >= 20 RETURNING *;
> key int4 | n int4 | twice int4
> 21 | 3 | 6
> UPDATE 1
DELETE FROM small WHERE key = 20;
> DELETE 0
UPDATE small SET twice = 1;
> ERROR 0A000
INSERT INTO checked VALUES (-1, 1);
> ERROR 44000
UPDATE checked SET n = 5;
> ERROR 44000
INSERT INTO checked (key) VALUES (21) ON CONFLICT (key) DO UPDATE SET n = checked.n - 1 RETURNING *;
> key int4 | n int4 | twice int4
> 21 | 2 | 4
> INSERT 0 1
DELETE FROM counted;
> ERROR 55000

-- Parts of composite columns.
CREATE TYPE place AS (x int, tags text[]);
> CREATE TYPE
CREATE TABLE marks (id int, at place);
> CREATE TABLE
INSERT INTO marks (id, at.x, at.tags[1]) VALUES (1, 5, 'a'), (2, 6, 'b') RETURNING *;
> id int4 | at user
> 1 | (5,{a})
> 2 | (6,{b})
> INSERT 0 2
UPDATE marks SET at.x = (at).x + 1, at.tags[2] = 'c' RETURNING *;
> id int4 | at user
> 1 | (6,"{a,c}")
> 2 | (7,"{b,c}")
> UPDATE 2
UPDATE marks SET at.missing = 1;
> ERROR 42703
UPDATE marks SET id.x = 1;
> ERROR 42804

-- The row that a cursor is on.
BEGIN; DECLARE c CURSOR FOR SELECT id FROM marks ORDER BY id DESC FOR UPDATE; DECLARE plain CURSOR FOR TABLE marks;
> BEGIN
> DECLARE CURSOR
> DECLARE CURSOR
FETCH c; UPDATE marks SET id = id * 10 WHERE CURRENT OF c; UPDATE marks SET id = id + 1 WHERE CURRENT OF c RETURNING id;
> id int4
> 2
> FETCH 1
> UPDATE 1
> id int4
> 21
> UPDATE 1
FETCH plain; DELETE FROM marks WHERE CURRENT OF plain RETURNING id;
> id int4 | at user
> 1 | (6,"{a,c}")
> FETCH 1
> id int4
> 1
> DELETE 1
MOVE ALL c; DELETE FROM marks WHERE CURRENT OF c;
> MOVE 0
> ERROR 24000
ROLLBACK;
> ROLLBACK
