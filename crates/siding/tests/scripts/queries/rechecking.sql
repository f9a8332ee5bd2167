CREATE TABLE t (id int PRIMARY KEY, n int);
> CREATE TABLE
CREATE TABLE steps (id int, step int);
> CREATE TABLE
CREATE VIEW shown AS SELECT id, n * 2 AS twice FROM t;
> CREATE VIEW
INSERT INTO t VALUES (1, 0), (2, 0), (3, 0);
> INSERT 0 3
INSERT INTO steps VALUES (1, 100), (2, 200), (3, 300);
> INSERT 0 3

-- In READ COMMITTED, a row that changed while its lock was awaited is tested again, and its new values are used.
BEGIN; UPDATE t SET n = id; DELETE FROM t WHERE id = 3;
> BEGIN
> UPDATE 3
> DELETE 1
b& UPDATE t SET n = n + step FROM steps WHERE steps.id = t.id AND n < 2 RETURNING t.*;
COMMIT;
> COMMIT
b: wait;
> id int4 | n int4
> 1 | 101
> UPDATE 1

BEGIN; UPDATE t SET n = id + 4;
> BEGIN
> UPDATE 2
b& SELECT * FROM shown JOIN steps USING (id) WHERE twice <> 10 AND id IN (SELECT id FROM steps) ORDER BY id FOR UPDATE OF shown;
COMMIT;
> COMMIT
b: wait;
> id int4 | twice int4 | step int4
> 2 | 12 | 200

-- MERGE chooses its clause anew, and a row that has gone is no longer matched.
BEGIN; UPDATE t SET n = -1 WHERE id = 1; DELETE FROM t WHERE id = 2;
> BEGIN
> UPDATE 1
> DELETE 1
b& MERGE INTO t USING steps s ON s.id = t.id
WHEN MATCHED AND n < 0 THEN UPDATE SET n = 0 WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (id, step);
COMMIT;
> COMMIT
b: wait;
> MERGE 3
SELECT * FROM t ORDER BY id;
> id int4 | n int4
> 1 | 0
> 2 | 200
> 3 | 300

BEGIN; INSERT INTO t VALUES (4, 1);
> BEGIN
> INSERT 0 1
b& INSERT INTO t VALUES (4, 10) ON CONFLICT (id) DO UPDATE SET n = t.n + excluded.n RETURNING *;
COMMIT;
> COMMIT
b: wait;
> id int4 | n int4
> 4 | 11
> INSERT 0 1

-- LIMIT counts the rows that were locked, and locks no others.
BEGIN; SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE;
> BEGIN
> id int4
> 1
b: BEGIN; DELETE FROM t WHERE id = (SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id;
> BEGIN
> id int4
> 2
> DELETE 1
c: SELECT id FROM t ORDER BY id FOR SHARE SKIP LOCKED;
> id int4
> 3
> 4
c: SELECT id FROM t FOR KEY SHARE NOWAIT;
> ERROR 55P03
b: COMMIT;
> COMMIT
COMMIT;
> COMMIT

SELECT count(*) FROM t FOR UPDATE;
> ERROR 0A000
SELECT DISTINCT n FROM t FOR UPDATE;
> ERROR 0A000
SELECT id FROM t UNION SELECT 1 FOR UPDATE;
> ERROR 0A000
SELECT id FROM t LEFT JOIN steps USING (id) FOR UPDATE;
> ERROR 0A000
SELECT id FROM t LEFT JOIN steps USING (id) ORDER BY id FOR UPDATE OF t;
> id int4
> 1
> 3
> 4
SELECT id FROM t FOR UPDATE OF steps;
> ERROR 42P01
