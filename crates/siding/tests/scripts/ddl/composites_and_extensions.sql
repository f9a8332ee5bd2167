CREATE TYPE span AS (low int, high numeric(3, 1));
> CREATE TYPE
CREATE TYPE span AS (a int);
> ERROR 42710
CREATE TYPE twice AS (a int, a int);
> ERROR 42701
CREATE TABLE sections (extent span, parts span[]);
> CREATE TABLE
INSERT INTO sections VALUES (ROW(1, 2.55), ARRAY['(3,4)'::span]);
> INSERT 0 1
SELECT extent, (extent).high, (parts[1]).low, to_json(extent) FROM sections;
> extent user | high numeric | low int4 | to_json json
> (1,2.6) | 2.6 | 3 | {"low":1,"high":2.6}
DROP TYPE span;
> ERROR 2BP01
ALTER TYPE span RENAME TO stretch;
> ALTER TYPE
SELECT pg_typeof(extent)::text FROM sections;
> pg_typeof text
> stretch
DROP TYPE stretch CASCADE;
> NOTICE 00000
> DROP TYPE

-- An extension's type exists only once it is created.
SELECT 'a'::citext;
> ERROR 42704
CREATE EXTENSION citext;
> CREATE EXTENSION
CREATE EXTENSION citext;
> ERROR 42710
CREATE EXTENSION IF NOT EXISTS citext;
> NOTICE 42710
> CREATE EXTENSION
CREATE TABLE people (email citext PRIMARY KEY);
> CREATE TABLE
INSERT INTO people VALUES ('Ann@x'), ('bob@x'), ('Cy@x'::text);
> INSERT 0 3
INSERT INTO people VALUES ('ANN@X');
> ERROR 23505
SELECT email::text FROM people WHERE email >= 'BOB' ORDER BY people.email;
> email text
> bob@x
> Cy@x
SELECT email::text, email LIKE 'a%', email ~ '^A', email = 'ann@x'::text, length(email) FROM people WHERE email = 'ann@X';
> email text | ?column? bool | ?column? bool | ?column? bool | length int4
> Ann@x | t | t | f | 5
SELECT count(*), count(DISTINCT e), max(e)::text FROM unnest('{a,A,B}'::public.citext[]) e;
> count int8 | count int8 | max text
> 3 | 2 | B
SELECT count(*) FROM people WHERE email LIKE 'C%';
> count int8
> 1
DROP EXTENSION citext;
> ERROR 2BP01
DROP EXTENSION citext CASCADE;
> NOTICE 00000
> DROP EXTENSION

CREATE EXTENSION hstore;
> CREATE EXTENSION
CREATE TABLE notes (h hstore);
> CREATE TABLE
INSERT INTO notes VALUES ('bb => 1, a=>"x \"y\"", c => NULL, d=>"NULL", bb=>2');
> INSERT 0 1
SELECT h::text, h -> 'bb', h -> ARRAY['a', 'z'], h ? 'c', defined(h, 'c'), h ?& '{a,z}', h ?| '{a,z}', akeys(h) FROM notes;
> h text | ?column? text | ?column? _text | ?column? bool | defined bool | ?column? bool | ?column? bool | akeys _text
> "a"=>"x \"y\"", "c"=>NULL, "d"=>"NULL", "bb"=>"1" | 1 | {"x \"y\"",NULL} | t | f | f | t | {a,c,d,bb}
SELECT (h || 'bb=>3')::text, (h - 'a'::text)::text, slice(h, '{c}')::text, h @> 'c=>NULL', h::jsonb, to_json(h) FROM notes;
> text text | text text | slice text | ?column? bool | h jsonb | to_json json
> "a"=>"x \"y\"", "c"=>NULL, "d"=>"NULL", "bb"=>"3" | "c"=>NULL, "d"=>"NULL", "bb"=>"1" | "c"=>NULL | t | {"a": "x \"y\"", "c": null, "d": "NULL", "bb": "1"} | {"a": "x \"y\"", "c": null, "d": "NULL", "bb": "1"}
SELECT e.* FROM notes, each(h) e;
> key text | value text
> a | x "y"
> c | NULL
> d | NULL
> bb | 1
SELECT hstore('{a,b}'::text[], '{1,NULL}')::text, ''::hstore::text;
> hstore text | text text
> "a"=>"1", "b"=>NULL | 
