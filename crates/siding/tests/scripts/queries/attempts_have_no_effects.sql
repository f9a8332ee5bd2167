-- A column is attempted below a sort or a window. What its function does must happen once, and only if the column is read.
CREATE TABLE answers AS SELECT * FROM (VALUES (1, 'a'), (2, 'bb'), (3, 'c')) v (id, value);
> SELECT 3
CREATE TABLE log (value text);
> CREATE TABLE
CREATE SEQUENCE s;
> CREATE SEQUENCE
CREATE FUNCTION note(text) RETURNS void LANGUAGE sql AS 'INSERT INTO log VALUES ($1)';
> CREATE FUNCTION
CREATE FUNCTION logged(value text) RETURNS int STABLE LANGUAGE plpgsql AS $$
BEGIN
    PERFORM note(value);
    RETURN nullif(length(value), 1);
EXCEPTION WHEN query_canceled OR others THEN
    RETURN -1;
END $$;
> CREATE FUNCTION
CREATE FUNCTION numbered(text) RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('s'); END $$;
> CREATE FUNCTION
SELECT CASE WHEN id < 3 THEN n END, rank() OVER (ORDER BY -id) FROM (SELECT id, logged(value) AS n FROM answers) s;
> case int4 | rank int8
> NULL | 1
> 2 | 2
> NULL | 3
SELECT n FROM (SELECT id, length(value) + (SELECT logged('once')) AS n FROM answers) s ORDER BY -id;
> n int4
> 5
> 6
> 5
WITH w AS MATERIALIZED (SELECT logged('shared') AS m)
SELECT n FROM (SELECT id, length(value) + (SELECT m FROM w) AS n FROM answers) s ORDER BY -id;
> n int4
> 7
> 8
> 7
SELECT * FROM log ORDER BY 1;
> value text
> a
> bb
> once
> shared
SELECT CASE WHEN id = 2 THEN n END, rank() OVER (ORDER BY -id) FROM (SELECT id, numbered(value) AS n FROM answers) s;
> case int4 | rank int8
> NULL | 1
> 1 | 2
> NULL | 3
-- A recursion without end is no error for a row whose column is not read.
CREATE FUNCTION endless(value text) RETURNS int STABLE LANGUAGE plpgsql AS $$
BEGIN
    RETURN CASE WHEN value = 'bb' THEN endless(value) ELSE 0 END;
END $$;
> CREATE FUNCTION
SELECT CASE WHEN id <> 2 THEN n END, rank() OVER (ORDER BY -id) FROM (SELECT id, endless(value) AS n FROM answers) s;
> case int4 | rank int8
> 0 | 1
> NULL | 2
> 0 | 3
-- Nor is an error of any class, and SET has no effect there.
CREATE FUNCTION tool(value text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF value = 'a' THEN
        RAISE 'not now' USING ERRCODE = '40001';
    ELSIF value = 'c' THEN
        SET application_name = 'changed';
    END IF;
END $$;
> CREATE FUNCTION
CREATE FUNCTION tried(value text) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN PERFORM tool(value); RETURN 1; END';
> CREATE FUNCTION
SELECT CASE WHEN id = 2 THEN n END, rank() OVER (ORDER BY -id) FROM (SELECT id, tried(value) AS n FROM answers) s;
> case int4 | rank int8
> NULL | 1
> 1 | 2
> NULL | 3
SELECT current_setting('application_name') = 'changed' AS changed;
> changed bool
> f
SELECT n FROM (SELECT id, tried(value) AS n FROM answers) s ORDER BY -id;
> ERROR 40001 not now
