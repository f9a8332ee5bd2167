CREATE TABLE t (id int PRIMARY KEY, name text);
> CREATE TABLE
INSERT INTO t VALUES (1, 'one'), (2, 'two');
> INSERT 0 2
CREATE FUNCTION factorial_of(n int) RETURNS numeric AS $$
BEGIN
    IF n <= 1 THEN RETURN 1; ELSIF n > 100 THEN RAISE 'too large: %', n USING ERRCODE = '22003'; END IF;
    RETURN n * factorial_of(n - 1);
END $$ LANGUAGE plpgsql;
> CREATE FUNCTION
SELECT factorial_of(20);
> factorial_of numeric
> 2432902008176640000
SELECT factorial_of(101);
> ERROR 22003 too large: 101

DO $$
<<outer>>
DECLARE
    total int := 0; -- a comment; with a semicolon
    list int[] := '{}';
    item t.id%TYPE;
    one t%ROWTYPE;
    r record;
BEGIN
    <<counting>> FOR i IN REVERSE 9..1 BY 2 LOOP
        CONTINUE WHEN i = 7;
        LOOP EXIT counting WHEN i < 3; EXIT; END LOOP;
        list[cardinality(list) + 1] := i;
    END LOOP;
    FOREACH item IN ARRAY list LOOP total = total + item; END LOOP;
    WHILE total > 10 LOOP total := total - CASE WHEN true THEN 4 END; END LOOP;
    DECLARE total text := 'inner'; BEGIN RAISE NOTICE '% % % 100%%', total, outer.total, list; END;
    FOR r IN SELECT * FROM t ORDER BY id LOOP
        CASE r.id WHEN 1, 3 THEN r.name := 'odd'; ELSE NULL; END CASE;
        RAISE NOTICE '%', r;
    END LOOP;
    SELECT * INTO one FROM t WHERE id = 9;
    RAISE NOTICE '% %', found, one.name;
    UPDATE t SET name = upper(name);
    GET DIAGNOSTICS total = ROW_COUNT;
    EXECUTE format('SELECT name FROM %I WHERE id = $1', 't') INTO STRICT one.name USING total;
    INSERT INTO t VALUES (3, 'three') RETURNING id INTO item;
    total := count(*) FROM t;
    RAISE WARNING '% % %', one, item, total;
END $$;
> ERROR 42601

-- A handler undoes the block's writes, but not its assignments.
DO $$
DECLARE n int := 0; what text;
BEGIN
    BEGIN
        n := 1;
        INSERT INTO t VALUES (4, 'undone');
        INSERT INTO t VALUES (1, 'duplicate');
    EXCEPTION
        WHEN division_by_zero THEN RAISE NOTICE 'wrong';
        WHEN integrity_constraint_violation THEN
            GET STACKED DIAGNOSTICS what = CONSTRAINT_NAME;
            RAISE NOTICE '% % % %', n, SQLSTATE, what, (SELECT count(*) FROM t);
    END;
END $$;
> NOTICE 00000 1 23505 t_pkey 2
> DO
DO $$ BEGIN PERFORM 1 / 0; EXCEPTION WHEN OTHERS THEN RAISE NOTICE '%', SQLERRM; RAISE; END $$;
> NOTICE 00000 division by zero
> ERROR 22012
DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM t; END $$;
> ERROR P0003
DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM t WHERE false; END $$;
> ERROR P0002
DO $$ DECLARE id int; BEGIN PERFORM id FROM t; END $$;
> ERROR 42702
DO $$ DECLARE n int NOT NULL := 1; BEGIN n := NULL; END $$;
> ERROR 22004
DO $$ DECLARE n CONSTANT int := 1; BEGIN n := 2; END $$;
> ERROR 22005
DO $$ BEGIN SELECT 1; END $$;
> ERROR 42601
DO $$ BEGIN ASSERT 1 > 2; END $$;
> ERROR P0004
DO $$ BEGIN CASE 1 WHEN 2 THEN NULL; END CASE; END $$;
> ERROR 20000
DO $$ BEGIN RAISE unique_violation; END $$;
> ERROR 23505 unique_violation
DO $$ BEGIN IF true THEN END $$;
> ERROR 42601
DO $$ BEGIN CREATE TYPE mood AS ENUM ('ok'); CREATE TYPE mood AS ENUM ('ok'); EXCEPTION WHEN duplicate_object THEN NULL; END $$;
> DO

CREATE FUNCTION listing(prefix text) RETURNS TABLE (n int, label text) AS $$
BEGIN
    n := 0; label := prefix; RETURN NEXT;
    RETURN QUERY SELECT id, prefix || name FROM t ORDER BY id;
END $$ LANGUAGE plpgsql;
> CREATE FUNCTION
SELECT * FROM listing('-');
> n int4 | label text
> 0 | -
> 1 | -one
> 2 | -two
CREATE FUNCTION split(x int, OUT half int, OUT rest int) AS $$ BEGIN half := x / 2; rest := $1 % 2; END $$ LANGUAGE plpgsql;
> CREATE FUNCTION
SELECT * FROM split(7);
> half int4 | rest int4
> 3 | 1
CREATE FUNCTION silent() RETURNS int AS $$ BEGIN END $$ LANGUAGE plpgsql;
> CREATE FUNCTION
SELECT silent();
> ERROR 2F005

DO $$
DECLARE above CURSOR (low int) FOR SELECT id FROM t WHERE id > low ORDER BY id; other refcursor; n int;
BEGIN
    FOR r IN above(1) LOOP RAISE NOTICE '%', r.id; END LOOP;
    OPEN other FOR SELECT id FROM t ORDER BY id;
    MOVE other;
    FETCH NEXT FROM other INTO n;
    CLOSE other;
    RAISE NOTICE '% %', n, found;
END $$;
> NOTICE 00000 2
> NOTICE 00000 2 t
> DO

CREATE FUNCTION ids() RETURNS TABLE (id int) AS $$
#variable_conflict use_column
BEGIN RETURN QUERY SELECT id FROM t ORDER BY id; END $$ LANGUAGE plpgsql;
> CREATE FUNCTION
SELECT * FROM ids();
> id int4
> 1
> 2
CREATE FUNCTION bad() RETURNS void AS $$ BEGIN RETURN 1; END $$ LANGUAGE plpgsql;
> ERROR 42804
CREATE FUNCTION bad() RETURNS int AS $$ BEGIN RETURN; END $$ LANGUAGE plpgsql;
> ERROR 42601

-- A handler that catches a cancel request can go on working.
DO $$ BEGIN PERFORM pg_cancel_backend(pg_backend_pid()), pg_sleep(600); EXCEPTION WHEN query_canceled THEN RAISE NOTICE '%', (SELECT 1); END $$;
> NOTICE 00000 1
> DO
