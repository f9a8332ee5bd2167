-- Working out a row's new values may write that very row. Then the update must not overwrite it.
CREATE TABLE t (id int PRIMARY KEY, n int);
> CREATE TABLE
INSERT INTO t VALUES (1, 1);
> INSERT 0 1
CREATE FUNCTION bump() RETURNS int LANGUAGE sql AS 'UPDATE t SET n = n + 10; SELECT 1';
> CREATE FUNCTION
UPDATE t SET n = n + bump();
> ERROR 27000
INSERT INTO t VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET n = t.n + bump();
> ERROR 27000
INSERT INTO t VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET n = 7 WHERE bump() = 1;
> ERROR 27000
MERGE INTO t USING (SELECT) s ON true WHEN MATCHED THEN UPDATE SET n = bump();
> ERROR 27000
MERGE INTO t USING (SELECT) s ON true WHEN MATCHED AND bump() = 1 THEN DELETE;
> ERROR 27000
WITH c AS (UPDATE t SET n = n + 1 RETURNING id) UPDATE t SET n = (SELECT 100 FROM c) RETURNING *;
> id int4 | n int4
> UPDATE 0
WITH c AS (UPDATE t SET n = n + 1 RETURNING id)
INSERT INTO t VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET (id, n) = (SELECT id, 100 FROM c) RETURNING *;
> id int4 | n int4
> INSERT 0 0
WITH c AS (UPDATE t SET n = n + 1 RETURNING id)
MERGE INTO t USING (SELECT) s ON true WHEN MATCHED THEN UPDATE SET n = (SELECT 100 FROM c);
> ERROR 21000
TABLE t;
> id int4 | n int4
> 1 | 3
WITH c AS (DELETE FROM t RETURNING id) UPDATE t SET n = (SELECT 100 FROM c) RETURNING *;
> id int4 | n int4
> UPDATE 0
TABLE t;
> id int4 | n int4
-- Writes to other rows, and earlier ones to this row, are no obstacle. Nor is another session's.
CREATE TABLE log (id int);
> CREATE TABLE
CREATE FUNCTION note(int) RETURNS int LANGUAGE sql AS 'INSERT INTO log VALUES ($1); SELECT 1';
> CREATE FUNCTION
BEGIN;
> BEGIN
INSERT INTO t VALUES (1, 1), (2, 2);
> INSERT 0 2
UPDATE t SET n = n + note(id);
> UPDATE 2
UPDATE t SET n = n + note(id) + (SELECT max(n) FROM t);
> UPDATE 2
COMMIT;
> COMMIT
a: BEGIN;
> BEGIN
a: UPDATE t SET n = 50 WHERE id = 1;
> UPDATE 1
a: INSERT INTO t VALUES (3, 3);
> INSERT 0 1
b& UPDATE t SET n = n + note(id) WHERE id = 1 RETURNING *;
c& INSERT INTO t VALUES (3, 0) ON CONFLICT (id) DO UPDATE SET n = t.n + note(3) RETURNING *;
a: COMMIT;
> COMMIT
b: wait;
> id int4 | n int4
> 1 | 51
> UPDATE 1
c: wait;
> id int4 | n int4
> 3 | 4
> INSERT 0 1
