-- A column that is attempted below a sort does not multiply the time that its function or its subquery takes.
SET statement_timeout = '60s';
> SET
CREATE TABLE tree AS SELECT i AS id, 'n' || i AS name, 'n' || (i - 1) AS parent FROM generate_series(1, 40) i;
> SELECT 40
CREATE FUNCTION owner(wanted text, must_exist boolean) RETURNS int STABLE LANGUAGE plpgsql AS $$
BEGIN
    IF wanted = 'n0' AND must_exist THEN
        RAISE 'no owner';
    END IF;
    RETURN (SELECT o FROM (SELECT id, owner(parent, must_exist) AS o FROM tree WHERE name = wanted) s ORDER BY id LIMIT 1);
END $$;
> CREATE FUNCTION
SELECT owner('n40', false);
> owner int4
> NULL
SELECT owner('n40', true);
> ERROR P0001 no owner
-- A subquery that has failed is not run again for each row.
CREATE TABLE notes AS SELECT i AS id, 'note' AS body FROM generate_series(1, 100000) i;
> SELECT 100000
SELECT n FROM (SELECT id, length(body) + (SELECT sum(1 / (id - 100000)) FROM notes) AS n FROM notes) s ORDER BY id;
> ERROR 22012
SELECT n FROM (SELECT id, body || id IN (SELECT (1 / (id - 100000))::text FROM notes) AS n FROM notes) s ORDER BY id;
> ERROR 22012
-- Nor is a lock waited for again.
CREATE TABLE rates (rate int);
> CREATE TABLE
CREATE FUNCTION rated(body text) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT max(rate) FROM rates); END';
> CREATE FUNCTION
b: BEGIN;
> BEGIN
b: LOCK rates;
> LOCK TABLE
SET lock_timeout = '10ms';
> SET
SELECT n FROM (SELECT id, rated(body) AS n FROM notes) s ORDER BY id;
> ERROR 55P03
b: COMMIT;
> COMMIT
