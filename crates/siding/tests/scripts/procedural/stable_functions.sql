CREATE TABLE t (a int);
> CREATE TABLE
CREATE FUNCTION counted() RETURNS bigint STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM t); END $$;
> CREATE FUNCTION

-- A stable function sees what its volatile caller has just written.
CREATE FUNCTION add_and_count() RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE n bigint;
BEGIN
  INSERT INTO t VALUES (1);
  n := counted();
  INSERT INTO t VALUES (2);
  RETURN n * 10 + counted();
END $$;
> CREATE FUNCTION
SELECT add_and_count(), counted();
> add_and_count int8 | counted int8
> 12 | 0

-- But in a loop's query or a cursor, it sees what that query sees.
CREATE FUNCTION counted_plus(n int) RETURNS bigint STABLE LANGUAGE sql AS $$ SELECT count(*) + n FROM t $$;
> CREATE FUNCTION
CREATE FUNCTION looped() RETURNS SETOF bigint LANGUAGE plpgsql AS $$
DECLARE n bigint;
BEGIN
  FOR n IN SELECT counted_plus(g) FROM generate_series(1, 3) g LOOP
    INSERT INTO t VALUES (0);
    RETURN NEXT n;
  END LOOP;
END $$;
> CREATE FUNCTION
SELECT * FROM looped();
> looped int8
> 3
> 4
> 5
BEGIN;
> BEGIN
DECLARE c CURSOR FOR SELECT counted_plus(g) FROM generate_series(1, 3) g;
> DECLARE CURSOR
INSERT INTO t VALUES (0);
> INSERT 0 1
SELECT counted();
> counted int8
> 6
FETCH ALL FROM c;
> counted_plus int8
> 6
> 7
> 8
> FETCH 3
COMMIT;
> COMMIT
