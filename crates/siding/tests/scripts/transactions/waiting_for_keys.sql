a: CREATE TABLE parents (id int PRIMARY KEY, n int);
> CREATE TABLE
a: CREATE TABLE children (parent int REFERENCES parents);
> CREATE TABLE

-- The second writer of a key waits to see what the first does.
a: BEGIN; INSERT INTO parents VALUES (1, 0);
> BEGIN
> INSERT 0 1
b& INSERT INTO parents VALUES (1, 5);
a: ROLLBACK;
> ROLLBACK
b: wait;
> INSERT 0 1
b: BEGIN; INSERT INTO parents VALUES (2, 0), (3, 0);
> BEGIN
> INSERT 0 2
a& INSERT INTO parents VALUES (2, 0);
c& INSERT INTO parents VALUES (3, 1) ON CONFLICT (id) DO UPDATE SET n = parents.n + 7 RETURNING n;
b: COMMIT;
> COMMIT
a: wait;
> ERROR 23505
c: wait;
> n int4
> 7
> INSERT 0 1

-- So does the writer of a key that is being deleted, and the deleter may take it back meanwhile.
a: BEGIN; DELETE FROM parents WHERE id = 3;
> BEGIN
> DELETE 1
b& INSERT INTO parents VALUES (3, 1);
a: INSERT INTO parents VALUES (3, 2); COMMIT;
> INSERT 0 1
> COMMIT
b: wait;
> ERROR 23505

-- But not for a row that is only locked.
a: BEGIN; SELECT FROM parents WHERE id = 3 FOR UPDATE;
> BEGIN
>
>
b: INSERT INTO parents VALUES (3, 1) ON CONFLICT DO NOTHING;
> INSERT 0 0
a: COMMIT;
> COMMIT

-- A new child holds its parent's key, and nothing else of it.
a: BEGIN; INSERT INTO children VALUES (1);
> BEGIN
> INSERT 0 1
b: UPDATE parents SET n = 9 WHERE id = 1;
> UPDATE 1
b& DELETE FROM parents WHERE id = 1;
a: COMMIT;
> COMMIT
b: wait;
> ERROR 23503

-- A child of a parent that is going waits, and so does the parent of a child that is going.
b: BEGIN; DELETE FROM parents WHERE id = 2; DELETE FROM children;
> BEGIN
> DELETE 1
> DELETE 1
a& INSERT INTO children VALUES (2);
c& DELETE FROM parents WHERE id = 1 RETURNING n;
b: COMMIT;
> COMMIT
a: wait;
> ERROR 23503
c: wait;
> n int4
> 9
> DELETE 1

-- Above READ COMMITTED, a parent must be both seen and still there.
a: BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM parents;
> BEGIN
> count int8
> 1
b: DELETE FROM parents WHERE id = 3; INSERT INTO parents VALUES (4, 0);
> DELETE 1
> INSERT 0 1
a: SAVEPOINT s; INSERT INTO children VALUES (4);
> SAVEPOINT
> ERROR 23503
a: ROLLBACK TO s; INSERT INTO children VALUES (3);
> ROLLBACK
> ERROR 40001
a: ROLLBACK;
> ROLLBACK

-- Deferred constraints.
a: CREATE TABLE seats (n int UNIQUE DEFERRABLE, parent int REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
> CREATE TABLE
a: INSERT INTO seats VALUES (1), (2);
> INSERT 0 2
a: UPDATE seats SET n = n + 1;
> UPDATE 2
a: UPDATE seats SET n = 2;
> ERROR 23505
a: BEGIN; SET CONSTRAINTS ALL DEFERRED; UPDATE seats SET n = 2, parent = 5;
> BEGIN
> SET CONSTRAINTS
> UPDATE 2
a: SAVEPOINT s; SET CONSTRAINTS seats_n_key IMMEDIATE;
> SAVEPOINT
> ERROR 23505
a: ROLLBACK TO s; DELETE FROM seats; INSERT INTO seats VALUES (2, 5); INSERT INTO parents VALUES (5, 0); COMMIT;
> ROLLBACK
> DELETE 2
> INSERT 0 1
> INSERT 0 1
> COMMIT
a: BEGIN; DELETE FROM parents WHERE id = 5; INSERT INTO parents VALUES (5, 1); COMMIT;
> BEGIN
> DELETE 1
> INSERT 0 1
> COMMIT
a: BEGIN; DELETE FROM parents WHERE id = 5;
> BEGIN
> DELETE 1
a: COMMIT;
> ERROR 23503

-- Two transactions that create one name.
a: BEGIN; CREATE TABLE twice (id int);
> BEGIN
> CREATE TABLE
b& CREATE TABLE twice (other text);
a: ROLLBACK;
> ROLLBACK
b: wait;
> CREATE TABLE
b: SELECT other FROM twice;
> other text
