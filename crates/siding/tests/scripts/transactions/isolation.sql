a: CREATE TABLE t (id int PRIMARY KEY, n int, class int);
> CREATE TABLE
a: CREATE INDEX ON t (class);
> CREATE INDEX
a: INSERT INTO t VALUES (1, 10, 1), (2, 20, 2);
> INSERT 0 2

-- READ COMMITTED: no dirty reads, and a waiting update goes on from the newest version.
a: BEGIN; UPDATE t SET n = n + 1 WHERE id = 1;
> BEGIN
> UPDATE 1
b: SELECT n FROM t WHERE id = 1;
> n int4
> 10
b& UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n;
a: COMMIT;
> COMMIT
b: wait;
> n int4
> 12
> UPDATE 1

-- Its condition is checked again, and a deleted row is passed over.
a: BEGIN; UPDATE t SET n = 10 WHERE id = 1; DELETE FROM t WHERE id = 2;
> BEGIN
> UPDATE 1
> DELETE 1
b& DELETE FROM t WHERE n > 11 RETURNING id;
a: INSERT INTO t VALUES (2, 20, 2); COMMIT;
> INSERT 0 1
> COMMIT
b: wait;
> id int4
> DELETE 0

-- REPEATABLE READ: one snapshot, from the first query on, and no lost update.
a: BEGIN ISOLATION LEVEL REPEATABLE READ;
> BEGIN
b: UPDATE t SET n = 11 WHERE id = 1;
> UPDATE 1
a: SELECT sum(n) FROM t;
> sum int8
> 31
b: UPDATE t SET n = 10 WHERE id = 1; INSERT INTO t VALUES (3, 30, 3); CREATE INDEX later ON t (n);
> UPDATE 1
> INSERT 0 1
> CREATE INDEX
a: SELECT id FROM t WHERE n = 11;
> id int4
> 1
a: SELECT count(*) FROM t;
> count int8
> 2
a: SAVEPOINT s; INSERT INTO t VALUES (3, 0, 0);
> SAVEPOINT
> ERROR 23505
a: ROLLBACK TO s; INSERT INTO t VALUES (3, 0, 0) ON CONFLICT DO NOTHING;
> ROLLBACK
> ERROR 40001
a: ROLLBACK TO s; UPDATE t SET n = n + 1 WHERE id = 1;
> ROLLBACK
> ERROR 40001
a: ROLLBACK;
> ROLLBACK

-- A writer that rolls back does not fail the one that waited.
a: BEGIN; DELETE FROM t WHERE id = 3;
> BEGIN
> DELETE 1
b& BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM t WHERE id = 3 RETURNING id;
a: ROLLBACK;
> ROLLBACK
b: wait;
> BEGIN
> id int4
> 3
> DELETE 1
b: COMMIT;
> COMMIT

-- REPEATABLE READ allows write skew.
a: BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sum(n) FROM t; UPDATE t SET n = 11 WHERE id = 1;
> BEGIN
> sum int8
> 30
> UPDATE 1
b: BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sum(n) FROM t; UPDATE t SET n = 21 WHERE id = 2; COMMIT;
> BEGIN
> sum int8
> 30
> UPDATE 1
> COMMIT
a: COMMIT;
> COMMIT

-- SERIALIZABLE does not.
a: BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT n FROM t WHERE id = 2; UPDATE t SET n = 10 WHERE id = 1;
> BEGIN
> n int4
> 21
> UPDATE 1
b: BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT n FROM t WHERE id = 1; UPDATE t SET n = 20 WHERE id = 2;
> BEGIN
> n int4
> 11
> UPDATE 1
a: COMMIT;
> COMMIT
b: COMMIT;
> ERROR 40001

-- Nor by rows that did not exist when they were looked for.
a: BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM t WHERE class = 7; INSERT INTO t VALUES (8, 0, 8);
> BEGIN
> count int8
> 0
> INSERT 0 1
b: BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM t WHERE class = 8; INSERT INTO t VALUES (7, 0, 7); COMMIT;
> BEGIN
> count int8
> 0
> INSERT 0 1
> COMMIT
a: COMMIT;
> ERROR 40001

-- A transaction that only read can still close the cycle.
a: BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT sum(n) FROM t;
> BEGIN
> sum int8
> 31
b: BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE t SET n = n + 5 WHERE id = 2; COMMIT;
> BEGIN
> UPDATE 1
> COMMIT
b: BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT sum(n) FROM t; COMMIT;
> BEGIN
> sum int8
> 36
> COMMIT
a: UPDATE t SET n = 0 WHERE id = 1;
> ERROR 40001
a: ROLLBACK;
> ROLLBACK

-- One transaction that overlooks another simply comes first.
a: BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT sum(n) FROM t;
> BEGIN
> sum int8
> 36
b: BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO t VALUES (9, 0, 9); COMMIT;
> BEGIN
> INSERT 0 1
> COMMIT
a: UPDATE t SET n = 0 WHERE id = 1; COMMIT;
> UPDATE 1
> COMMIT

-- A key that was free and then is taken is a failure to serialise, which the client retries.
a: BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM t WHERE id = 10;
> BEGIN
> id int4 | n int4 | class int4
b: BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM t WHERE id = 10; INSERT INTO t VALUES (10, 0, 0); COMMIT;
> BEGIN
> id int4 | n int4 | class int4
> INSERT 0 1
> COMMIT
a: INSERT INTO t VALUES (10, 0, 0);
> ERROR 40001
a: ROLLBACK;
> ROLLBACK

-- Others see neither new tables nor temporary ones, and a transaction can use an index that it has just made.
a: BEGIN; CREATE TABLE fresh (id int); CREATE TEMP TABLE scratch (id serial PRIMARY KEY); INSERT INTO scratch DEFAULT VALUES;
> BEGIN
> CREATE TABLE
> CREATE TABLE
> INSERT 0 1
a: CREATE UNIQUE INDEX ON t ((id * 2)); INSERT INTO t VALUES (11, 0, 0);
> CREATE INDEX
> INSERT 0 1
a: SELECT id FROM t WHERE id * 2 IN (2, 22) ORDER BY id;
> id int4
> 1
> 11
b: SELECT * FROM fresh;
> ERROR 42P01
a: COMMIT;
> COMMIT
a: SELECT * FROM scratch;
> id int4
> 1
b: SELECT * FROM scratch;
> ERROR 42P01

-- An update that changes nothing still fails a writer whose snapshot is older, and only such a one.
a: CREATE TABLE touched (id int PRIMARY KEY, n int); INSERT INTO touched VALUES (1, 0), (2, 0);
> CREATE TABLE
> INSERT 0 2
a: BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM touched;
> BEGIN
> count int8
> 2
b: UPDATE touched SET n = n WHERE id = 1;
> UPDATE 1
b: BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE touched SET n = 1 WHERE id = 1; ROLLBACK;
> BEGIN
> UPDATE 1
> ROLLBACK
a: UPDATE touched SET n = 1 WHERE id = 2;
> UPDATE 1
a: UPDATE touched SET n = 1 WHERE id = 1;
> ERROR 40001
a: ROLLBACK;
> ROLLBACK

-- FOR KEY SHARE minds only a change of the key.
a: BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM touched;
> BEGIN
> count int8
> 2
b: UPDATE touched SET n = 5 WHERE id = 1; UPDATE touched SET id = 3 WHERE id = 2;
> UPDATE 1
> UPDATE 1
a: SELECT * FROM touched WHERE id = 1 FOR KEY SHARE;
> id int4 | n int4
> 1 | 0
a: SELECT * FROM touched WHERE id = 2 FOR KEY SHARE;
> ERROR 40001
a: ROLLBACK;
> ROLLBACK
