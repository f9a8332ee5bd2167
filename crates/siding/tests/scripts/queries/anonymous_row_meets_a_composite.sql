-- Only an assignment or a cast rounds an anonymous row's fields.
CREATE TYPE reading AS (mm int, tool text);
> CREATE TYPE
CREATE FUNCTION shown(reading) RETURNS text LANGUAGE sql AS 'SELECT $1::text';
> CREATE FUNCTION
SELECT shown(ROW(2.5, 'gauge'));
> ERROR 42846
SELECT shown(ROW(2::smallint, 'gauge')), ROW(2.5, 'gauge')::reading;
> shown text | row user
> (2,gauge) | (3,gauge)
DO $$
BEGIN
    PERFORM ROW(1, 'rule')::reading UNION ALL SELECT ROW(2.5, 'gauge');
    RAISE 'rounded';
EXCEPTION WHEN datatype_mismatch OR cannot_coerce THEN
END $$;
> DO
CREATE TABLE t (r reading);
> CREATE TABLE
INSERT INTO t VALUES (ROW(2.5, 'gauge')) RETURNING r;
> r user
> (3,gauge)
> INSERT 0 1
-- A column definition list names the fields of anonymous rows.
SELECT * FROM unnest(ARRAY[ROW(1, 'rule'::text)]) AS u (mm int, tool text);
> mm int4 | tool text
> 1 | rule
SELECT * FROM unnest(ARRAY[ROW(2.5, 'gauge'::text)]) AS u (mm int, tool text);
> ERROR 42804
