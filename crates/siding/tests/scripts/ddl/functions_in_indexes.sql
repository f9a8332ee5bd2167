CREATE FUNCTION folded(text) RETURNS text IMMUTABLE STRICT LANGUAGE sql AS $$ SELECT lower(trim(coalesce($1, 'none'))) $$;
> CREATE FUNCTION
CREATE FUNCTION label(name text, n int DEFAULT 1) RETURNS text IMMUTABLE LANGUAGE sql RETURN folded(name) || ':' || n::text;
> CREATE FUNCTION
CREATE TABLE t (id int, name text, tag text GENERATED ALWAYS AS (label(name, id)) STORED);
> CREATE TABLE
INSERT INTO t VALUES (1, ' Ann'), (2, NULL), (3, NULL);
> INSERT 0 3
CREATE UNIQUE INDEX by_name ON t (folded(name));
> CREATE INDEX
SELECT pg_get_indexdef('by_name'::regclass);
> pg_get_indexdef text
> CREATE UNIQUE INDEX by_name ON public.t USING btree (folded(name))
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 't'::regclass;
> pg_get_expr text
> label(name, id)
INSERT INTO t VALUES (4, 'ANN ');
> ERROR 23505
INSERT INTO t VALUES (4, 'ANN ') ON CONFLICT (folded(name)) DO UPDATE SET id = excluded.id RETURNING *;
> id int4 | name text | tag text
> 4 |  Ann | ann:4
> INSERT 0 1
SELECT id FROM t WHERE folded(name) = 'ann';
> id int4
> 4
SELECT * FROM t WHERE folded(name) IS NULL ORDER BY id;
> id int4 | name text | tag text
> 2 | NULL | NULL
> 3 | NULL | NULL
DROP FUNCTION folded;
> ERROR 2BP01
DROP FUNCTION label;
> ERROR 2BP01
CREATE OR REPLACE FUNCTION folded(text) RETURNS text IMMUTABLE STRICT LANGUAGE sql AS $$ SELECT lower(trim(coalesce($1, 'none'))) $$;
> CREATE FUNCTION
DROP FUNCTION label CASCADE;
> NOTICE 00000
> DROP FUNCTION
SELECT * FROM t ORDER BY id;
> id int4 | name text
> 2 | NULL
> 3 | NULL
> 4 |  Ann

-- A function that calls itself is called as usual.
CREATE FUNCTION fibonacci(n int) RETURNS int IMMUTABLE LANGUAGE sql AS $$ SELECT CASE WHEN n < 2 THEN n ELSE fibonacci(n - 1) + fibonacci(n - 2) END $$;
> CREATE FUNCTION
SELECT id FROM t WHERE fibonacci(id + 5) = 21;
> id int4
> 3

-- A domain's default must pass the domain's checks.
CREATE DOMAIN positive AS int DEFAULT -1 CHECK (VALUE > 0);
> CREATE DOMAIN
CREATE DOMAIN required AS int NOT NULL;
> CREATE DOMAIN
ALTER TABLE t ADD COLUMN p positive;
> ERROR 23514
ALTER TABLE t ADD COLUMN r required;
> ERROR 23502
CREATE TABLE u (a int, p positive);
> CREATE TABLE
COPY u (a) FROM STDIN;
< 1
> ERROR 23514
