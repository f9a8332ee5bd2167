CREATE TABLE t (id int PRIMARY KEY, n int);
> CREATE TABLE
INSERT INTO t VALUES (1, 0), (2, 0);
> INSERT 0 2

-- READ COMMITTED waits, and then works on the new row.
BEGIN;
> BEGIN
UPDATE t SET n = n + 1 WHERE id = 1;
> UPDATE 1
b: SELECT * FROM t WHERE id = 1 FOR UPDATE NOWAIT;
> ERROR 55P03
b: SELECT * FROM t FOR UPDATE SKIP LOCKED;
> id int4 | n int4
> 2 | 0
b& UPDATE t SET n = n + 10 WHERE id = 1 RETURNING n;
COMMIT;
> COMMIT
b: wait;
> n int4
> 11
> UPDATE 1

-- REPEATABLE READ keeps its snapshot, and may not write what has changed since.
BEGIN ISOLATION LEVEL REPEATABLE READ;
> BEGIN
SELECT sum(n) FROM t;
> sum int8
> 11
b: UPDATE t SET n = 5 WHERE id = 2;
> UPDATE 1
SELECT sum(n) FROM t;
> sum int8
> 11
UPDATE t SET n = 6 WHERE id = 2;
> ERROR 40001
ROLLBACK;
> ROLLBACK

-- SERIALIZABLE refuses write skew.
BEGIN ISOLATION LEVEL SERIALIZABLE;
> BEGIN
b: BEGIN ISOLATION LEVEL SERIALIZABLE;
> BEGIN
SELECT sum(n) FROM t;
> sum int8
> 16
b: SELECT sum(n) FROM t;
> sum int8
> 16
UPDATE t SET n = 0 WHERE id = 1;
> UPDATE 1
b: UPDATE t SET n = 0 WHERE id = 2;
> UPDATE 1
COMMIT;
> COMMIT
b: COMMIT;
> ERROR 40001

-- An error gives up locks at once, without waiting for ROLLBACK.
BEGIN;
> BEGIN
LOCK t;
> LOCK TABLE
b& SELECT count(*) FROM t;
SELECT 1 / 0;
> ERROR 22012
b: wait;
> count int8
> 2
ROLLBACK;
> ROLLBACK

-- A statement that waited for DDL sees the new schema.
BEGIN;
> BEGIN
ALTER TABLE t ADD extra int DEFAULT 7;
> ALTER TABLE
b& SELECT * FROM t ORDER BY id;
COMMIT;
> COMMIT
b: wait;
> id int4 | n int4 | extra int4
> 1 | 0 | 7
> 2 | 5 | 7

-- Time-outs.
BEGIN;
> BEGIN
LOCK t IN SHARE MODE;
> LOCK TABLE
b: SET lock_timeout = '50ms';
> SET
b: DELETE FROM t;
> ERROR 55P03
b: RESET lock_timeout; SET statement_timeout = 50;
> RESET
> SET
b: DELETE FROM t;
> ERROR 57014
b: SELECT pg_sleep(30);
> ERROR 57014
b: DO $$ BEGIN LOOP END LOOP; EXCEPTION WHEN OTHERS THEN NULL; END $$;
> ERROR 57014
b: RESET ALL;
> RESET
ROLLBACK;
> ROLLBACK
c: SET idle_in_transaction_session_timeout = '50ms'; BEGIN;
> SET
> BEGIN
c: wait;
> FATAL 25P03

-- Advisory locks.
SELECT pg_advisory_lock(1), pg_advisory_lock_shared(1, 2);
> pg_advisory_lock void | pg_advisory_lock_shared void
>  | 
b: SELECT pg_try_advisory_lock(1), pg_try_advisory_lock_shared(1, 2), pg_advisory_unlock(1);
> pg_try_advisory_lock bool | pg_try_advisory_lock_shared bool | pg_advisory_unlock bool
> WARNING 01000
> f | t | f
b& SELECT pg_advisory_xact_lock(1);
SELECT pg_advisory_unlock(1);
> pg_advisory_unlock bool
> t
b: wait;
> pg_advisory_xact_lock void
>
SELECT pg_try_advisory_lock(1), pg_advisory_unlock_all();
> pg_try_advisory_lock bool | pg_advisory_unlock_all void
> t | 

-- Cancelling and ending another session.
CREATE TABLE sessions (pid int);
> CREATE TABLE
d: INSERT INTO sessions VALUES (pg_backend_pid());
> INSERT 0 1
d& SELECT pg_sleep(30);
SELECT pg_cancel_backend(pid) FROM sessions;
> pg_cancel_backend bool
> t
d: wait;
> ERROR 57014
SELECT pg_terminate_backend(pid) FROM sessions;
> pg_terminate_backend bool
> t
d: wait;
> FATAL 57P01

-- Notifications come at commit, once each, and not from what was rolled back.
LISTEN news;
> LISTEN
BEGIN;
> BEGIN
NOTIFY news, 'one'; NOTIFY news, 'one'; NOTIFY other;
> NOTIFY
> NOTIFY
> NOTIFY
SAVEPOINT s; NOTIFY news, 'undone'; ROLLBACK TO s;
> SAVEPOINT
> NOTIFY
> ROLLBACK
SELECT pg_notify('news', 'two');
> pg_notify void
>
COMMIT;
> COMMIT
> NOTIFICATION news one
> NOTIFICATION news two
SELECT pg_listening_channels();
> pg_listening_channels text
> news
UNLISTEN *;
> UNLISTEN
NOTIFY news;
> NOTIFY
