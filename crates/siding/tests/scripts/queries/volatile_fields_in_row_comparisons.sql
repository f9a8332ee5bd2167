-- Each field of an ordered comparison of rows is evaluated at most once.
CREATE SEQUENCE s;
> CREATE SEQUENCE
SELECT (nextval('s'), 5) < (2, 0) AS less, currval('s');
> less bool | currval int8
> t | 1
SELECT (nextval('s'), 5) <= (2, 5) AS same, currval('s');
> same bool | currval int8
> t | 2
SELECT (3, 1, 1) > (nextval('s'), 1.0, 0) AS greater, currval('s');
> greater bool | currval int8
> t | 3
SELECT (nextval('s'), NULL) > (0, 1) AS decided, (nextval('s'), NULL) > (5, 1) AS unknown, (0, nextval('s'), 1) >= (1, 1, 1) AS early, currval('s');
> decided bool | unknown bool | early bool | currval int8
> t | NULL | f | 5
CREATE TABLE t (id int CHECK ((random() * 0, id) > (0, 1)));
> CREATE TABLE
INSERT INTO t VALUES (1);
> ERROR 23514
INSERT INTO t VALUES (2);
> INSERT 0 1
DO $$
BEGIN
    EXECUTE (SELECT 'CREATE TABLE copied (id int ' || pg_get_constraintdef(oid) || ')' FROM pg_constraint WHERE conrelid = 't'::regclass);
END $$;
> DO
INSERT INTO copied VALUES (1);
> ERROR 23514
INSERT INTO copied VALUES (2);
> INSERT 0 1
