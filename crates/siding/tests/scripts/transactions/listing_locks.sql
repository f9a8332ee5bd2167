CREATE TABLE t (a int PRIMARY KEY);
> CREATE TABLE
INSERT INTO t VALUES (1);
> INSERT 0 1
CREATE VIEW locks AS SELECT locktype, relation::regclass, classid, objid, objsubid, mode, granted
FROM pg_locks JOIN pg_stat_activity USING (pid)
WHERE datname = current_database() AND locktype <> 'tuple' AND (relation = 't'::regclass OR locktype = 'advisory' OR NOT granted);
> CREATE VIEW
b: BEGIN;
> BEGIN
b: SELECT pg_advisory_lock(5000000000), pg_advisory_xact_lock_shared(1, -2);
> pg_advisory_lock void | pg_advisory_xact_lock_shared void
>  | 
b: UPDATE t SET a = 2;
> UPDATE 1
c& DELETE FROM t;
d& SELECT pg_advisory_lock(1, -2);
DO $$ BEGIN WHILE (SELECT count(*) FROM locks WHERE NOT granted) < 2 LOOP PERFORM pg_sleep(0.01); END LOOP; END $$;
> DO
SELECT * FROM locks ORDER BY locktype, objid, mode;
> locktype text | relation regclass | classid oid | objid oid | objsubid int2 | mode text | granted bool
> advisory | NULL | 1 | 705032704 | 1 | ExclusiveLock | t
> advisory | NULL | 1 | 4294967294 | 2 | ExclusiveLock | f
> advisory | NULL | 1 | 4294967294 | 2 | ShareLock | t
> relation | t | NULL | NULL | NULL | RowExclusiveLock | t
> relation | t | NULL | NULL | NULL | RowExclusiveLock | t
> transactionid | NULL | NULL | NULL | NULL | ShareLock | f
b: COMMIT;
> COMMIT
c: wait;
> DELETE 1
d: wait;
> pg_advisory_lock void
>
SELECT * FROM locks ORDER BY objid;
> locktype text | relation regclass | classid oid | objid oid | objsubid int2 | mode text | granted bool
> advisory | NULL | 1 | 705032704 | 1 | ExclusiveLock | t
> advisory | NULL | 1 | 4294967294 | 2 | ExclusiveLock | t
