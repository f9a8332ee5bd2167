CREATE TYPE span AS (low int, high numeric(3, 1));
CREATE TYPE span AS (a int);
CREATE TYPE twice AS (a int, a int);
CREATE TABLE sections (extent span, parts span[]);
INSERT INTO sections VALUES (ROW(1, 2.55), ARRAY['(3,4)'::span]);
SELECT extent, (extent).high, (parts[1]).low, to_json(extent) FROM sections;
DROP TYPE span;
ALTER TYPE span RENAME TO stretch;
SELECT pg_typeof(extent)::text FROM sections;
DROP TYPE stretch CASCADE;

-- An extension's type exists only once it is created.
SELECT 'a'::citext;
CREATE EXTENSION citext;
CREATE EXTENSION citext;
CREATE EXTENSION IF NOT EXISTS citext;
CREATE TABLE people (email citext PRIMARY KEY);
INSERT INTO people VALUES ('Ann@x'), ('bob@x'), ('Cy@x'::text);
INSERT INTO people VALUES ('ANN@X');
SELECT email::text FROM people WHERE email >= 'BOB' ORDER BY people.email;
SELECT email::text, email LIKE 'a%', email ~ '^A', email = 'ann@x'::text, length(email) FROM people WHERE email = 'ann@X';
SELECT count(*), count(DISTINCT e), max(e)::text FROM unnest('{a,A,B}'::public.citext[]) e;
SELECT count(*) FROM people WHERE email LIKE 'C%';
DROP EXTENSION citext;
DROP EXTENSION citext CASCADE;

CREATE EXTENSION hstore;
CREATE TABLE notes (h hstore);
INSERT INTO notes VALUES ('bb => 1, a=>"x \"y\"", c => NULL, d=>"NULL", bb=>2');
SELECT h::text, h -> 'bb', h -> ARRAY['a', 'z'], h ? 'c', defined(h, 'c'), h ?& '{a,z}', h ?| '{a,z}', akeys(h) FROM notes;
SELECT (h || 'bb=>3')::text, (h - 'a'::text)::text, slice(h, '{c}')::text, h @> 'c=>NULL', h::jsonb, to_json(h) FROM notes;
SELECT e.* FROM notes, each(h) e;
SELECT hstore('{a,b}'::text[], '{1,NULL}')::text, ''::hstore::text;
SELECT 'a=>'::hstore;
