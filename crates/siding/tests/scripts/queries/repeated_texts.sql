-- Statements that differ only in their literals share a plan, and must each mean what they say.
CREATE TABLE t (id bigint PRIMARY KEY, n numeric(5, 1), s varchar(4), at timestamptz, span interval hour);
> CREATE TABLE
INSERT INTO t VALUES (1, 1.25, 'a', '2020-01-02 00:00', '1');
> INSERT 0 1
INSERT INTO t VALUES (-2, -7, 'it''s', '2020-02-01 00:00', '2');
> INSERT 0 1
INSERT INTO t (id, n, s) VALUES (3, 1.25, 'b');
> INSERT 0 1
INSERT INTO t (id, n, s) VALUES (5000000000, 2, '--');
> INSERT 0 1
INSERT INTO t (id, n, s) VALUES (4, 1.25, 'too long');
> ERROR 22001
INSERT INTO t (id, n, s) VALUES (4, 100000.25, 'c');
> ERROR 22003
SELECT * FROM t ORDER BY 1;
> id int8 | n numeric | s varchar | at timestamptz | span interval
> -2 | -7.0 | it's | 2020-02-01 00:00:00+00 | 02:00:00
> 1 | 1.3 | a | 2020-01-02 00:00:00+00 | 01:00:00
> 3 | 1.3 | b | NULL | NULL
> 5000000000 | 2.0 | -- | NULL | NULL
SELECT * FROM t ORDER BY 3;
> id int8 | n numeric | s varchar | at timestamptz | span interval
> 5000000000 | 2.0 | -- | NULL | NULL
> 1 | 1.3 | a | 2020-01-02 00:00:00+00 | 01:00:00
> 3 | 1.3 | b | NULL | NULL
> -2 | -7.0 | it's | 2020-02-01 00:00:00+00 | 02:00:00
SELECT s, 1 FROM t WHERE id = 1;
> s varchar | ?column? int4
> a | 1
SELECT s, 1 FROM t WHERE id = 3;
> s varchar | ?column? int4
> b | 1
SELECT s, 2 FROM t WHERE id = 3;
> s varchar | ?column? int4
> b | 2
SELECT s, 1 FROM t WHERE id = -2;
> s varchar | ?column? int4
> it's | 1
SELECT s, 1 FROM t WHERE id = 5000000000;
> s varchar | ?column? int4
> -- | 1
SELECT s, 1 FROM t WHERE id = 1.5;
> s varchar | ?column? int4
SELECT s, 1 FROM t WHERE id = '3';
> s varchar | ?column? int4
> b | 1
SELECT s, 1 FROM t WHERE id = 'x';
> ERROR 22P02
SELECT id FROM t WHERE s IN ('a', 'it''s') AND n BETWEEN -10 AND 2 ORDER BY id LIMIT 1;
> id int8
> -2
SELECT id FROM t WHERE s IN ('--', 'b') AND n BETWEEN -1 AND 5 ORDER BY id LIMIT 2;
> id int8
> 3
> 5000000000
SELECT n > 1 FROM t WHERE n > 1 GROUP BY n > 1;
> ?column? bool
> t
SELECT n > 1 FROM t WHERE n > -9 GROUP BY n > 2;
> ERROR 42803
UPDATE t SET n = n + -1, s = 'c' WHERE id = 3 RETURNING n, s;
> n numeric | s varchar
> 0.3 | c
> UPDATE 1
UPDATE t SET n = n + -2, s = 'd' WHERE id = 3 RETURNING n, s;
> n numeric | s varchar
> -1.7 | d
> UPDATE 1
UPDATE t SET n = n + -2, s = 'too long' WHERE id = 99 RETURNING n, s;
> ERROR 22001

-- Settings and the schema change what a text means.
SELECT id, '01/02/2020'::date - '2020-01-01' FROM t WHERE at = '01/02/2020';
> id int8 | ?column? int4
> 1 | 1
SET datestyle = 'ISO, DMY';
> SET
SELECT id, '01/02/2020'::date - '2020-01-01' FROM t WHERE at = '01/02/2020';
> id int8 | ?column? int4
> -2 | 31
SELECT id FROM t WHERE s = '07';
> id int8
ALTER TABLE t DROP s, ADD s int DEFAULT 7;
> ALTER TABLE
SELECT count(*) FROM t WHERE s = '07';
> count int8
> 4
SELECT id FROM t WHERE s = '07' AND id = 1;
> id int8
> 1

-- So does the time.
SELECT 'now'::timestamptz = now();
> ?column? bool
> t
SELECT 'now'::timestamptz = now();
> ?column? bool
> t
SELECT count(*) FROM t WHERE now() = 'now';
> count int8
> 4
SELECT count(*) FROM t WHERE now() = 'now';
> count int8
> 4

-- A failed block refuses what is known like anything else.
BEGIN;
> BEGIN
SELECT 1 / 0;
> ERROR 22012
SELECT count(*) FROM t WHERE s = '07';
> ERROR 25P02
ROLLBACK;
> ROLLBACK
