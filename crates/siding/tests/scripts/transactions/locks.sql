a: CREATE TABLE jobs (id int PRIMARY KEY, state text);
> CREATE TABLE
a: INSERT INTO jobs VALUES (1, 'new'), (2, 'new'), (3, 'new');
> INSERT 0 3

-- The four modes of row locks.
a: BEGIN; SELECT FROM jobs WHERE id = 1 FOR KEY SHARE; SELECT FROM jobs WHERE id = 2 FOR SHARE; UPDATE jobs SET state = 'taken' WHERE id = 3;
> BEGIN
>
>
>
>
> UPDATE 1
b: SELECT id FROM jobs ORDER BY id FOR KEY SHARE SKIP LOCKED;
> id int4
> 1
> 2
> 3
b: SELECT id FROM jobs ORDER BY id FOR SHARE SKIP LOCKED;
> id int4
> 1
> 2
b: SELECT id FROM jobs ORDER BY id FOR NO KEY UPDATE SKIP LOCKED;
> id int4
> 1
b: SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED;
> id int4
b: SELECT id FROM jobs WHERE id = 1 FOR UPDATE NOWAIT;
> ERROR 55P03
b: UPDATE jobs SET state = 'seen' WHERE id = 1;
> UPDATE 1
b: BEGIN; SET LOCAL lock_timeout = '20ms'; UPDATE jobs SET id = 4 WHERE id = 1;
> BEGIN
> SET
> ERROR 55P03
b: ROLLBACK; BEGIN; SET LOCAL statement_timeout = '200ms';
> ROLLBACK
> BEGIN
> SET
b: DELETE FROM jobs WHERE id = 1;
> ERROR 57014
b: ROLLBACK;
> ROLLBACK
b& DELETE FROM jobs WHERE id = 1;
a: SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE datname = current_database() AND query LIKE 'DELETE%';
> pg_cancel_backend bool
> t
b: wait;
> ERROR 57014
a: COMMIT;
> COMMIT

-- Rolling back to a savepoint lets go of later locks, and only those.
a: BEGIN; SELECT FROM jobs WHERE id = 1 FOR UPDATE; SAVEPOINT s; SELECT FROM jobs FOR UPDATE;
> BEGIN
>
>
> SAVEPOINT
>
>
>
>
b& UPDATE jobs SET state = 'done' WHERE id = 2;
a: ROLLBACK TO s;
> ROLLBACK
b: wait;
> UPDATE 1
b: SELECT FROM jobs WHERE id = 1 FOR UPDATE NOWAIT;
> ERROR 55P03

-- A deadlock across a row and an advisory lock.
b& SET deadlock_timeout = '10ms'; BEGIN; SELECT pg_advisory_xact_lock(7); UPDATE jobs SET state = 'b' WHERE id = 1;
a: SELECT pg_advisory_xact_lock(7);
> ERROR 40P01
a: ROLLBACK;
> ROLLBACK
b: wait;
> SET
> BEGIN
> pg_advisory_xact_lock void
>
> UPDATE 1
b: COMMIT;
> COMMIT

-- A session's advisory locks are counted, and outlast transactions.
a: BEGIN; SELECT pg_advisory_lock(1), pg_advisory_lock(1), pg_advisory_lock_shared(1, 2); ROLLBACK;
> BEGIN
> pg_advisory_lock void | pg_advisory_lock void | pg_advisory_lock_shared void
>  |  | 
> ROLLBACK
a: SELECT pg_advisory_unlock(1);
> pg_advisory_unlock bool
> t
b: SELECT pg_try_advisory_xact_lock(1), pg_try_advisory_xact_lock(1, 2), pg_try_advisory_xact_lock_shared(1, 2);
> pg_try_advisory_xact_lock bool | pg_try_advisory_xact_lock bool | pg_try_advisory_xact_lock_shared bool
> f | f | t
a: SELECT pg_advisory_unlock(1), pg_advisory_unlock(1);
> pg_advisory_unlock bool | pg_advisory_unlock bool
> WARNING 01000
> t | f
b: SELECT pg_try_advisory_xact_lock(1);
> pg_try_advisory_xact_lock bool
> t

-- A change of schema waits for readers, and later readers wait behind it and then see it.
a: BEGIN; SELECT count(*) FROM jobs;
> BEGIN
> count int8
> 3
b& ALTER TABLE jobs ADD owner text DEFAULT 'nobody';
c& SELECT * FROM jobs WHERE id = 2;
-- The reader that holds everybody up does not queue behind them.
a: UPDATE jobs SET state = 'last' WHERE id = 2; COMMIT;
> UPDATE 1
> COMMIT
b: wait;
> ALTER TABLE
c: wait;
> id int4 | state text | owner text
> 2 | last | nobody

-- A cycle that only the order of a queue makes is no deadlock.
c: CREATE TABLE other (id int);
> CREATE TABLE
a: BEGIN; LOCK jobs IN ACCESS SHARE MODE;
> BEGIN
> LOCK TABLE
c: BEGIN; LOCK other;
> BEGIN
> LOCK TABLE
b& BEGIN; LOCK jobs;
a& LOCK other;
c: LOCK jobs IN ACCESS SHARE MODE; COMMIT;
> LOCK TABLE
> COMMIT
a: wait;
> LOCK TABLE
a: COMMIT;
> COMMIT
b: wait;
> BEGIN
> LOCK TABLE
b: COMMIT;
> COMMIT
