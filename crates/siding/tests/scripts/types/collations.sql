CREATE COLLATION by_number (provider = icu, locale = 'und-u-kn-true');
> CREATE COLLATION
CREATE COLLATION by_number (provider = icu, locale = 'de');
> ERROR 42710
CREATE COLLATION IF NOT EXISTS by_number FROM "de-x-icu";
> NOTICE 42710
> CREATE COLLATION
CREATE COLLATION caseless (provider = icu, locale = '@colStrength=secondary', deterministic = false);
> CREATE COLLATION
CREATE COLLATION nowhere (provider = icu);
> ERROR 42P17
SELECT collname, collprovider, collisdeterministic, colliculocale FROM pg_collation WHERE collname IN ('by_number', 'caseless', 'sv-x-icu') ORDER BY 1;
> collname name | collprovider char | collisdeterministic bool | colliculocale text
> by_number | i | t | und-u-kn-true
> caseless | i | f | @colStrength=secondary
> sv-x-icu | i | t | sv

-- A column's collation orders it, and all that is computed from it.
CREATE TABLE signals (name varchar(20) COLLATE by_number PRIMARY KEY, plain text UNIQUE, swedish text COLLATE "sv-x-icu");
> CREATE TABLE
INSERT INTO signals SELECT n, n, n FROM unnest('{S10,s2,S2,Örebro,Zug,Oslo}'::text[]) n;
> INSERT 0 6
SELECT name FROM signals ORDER BY name;
> name varchar
> Örebro
> Oslo
> s2
> S2
> S10
> Zug
SELECT array_agg(plain ORDER BY plain) AS bytes, array_agg(swedish ORDER BY swedish) AS swedish, array_agg(name ORDER BY name::text || plain DESC) AS computed FROM signals;
> bytes _text | swedish _text | computed _varchar
> {Oslo,S10,S2,Zug,s2,Örebro} | {Oslo,S10,s2,S2,Zug,Örebro} | {Zug,S10,S2,s2,Oslo,Örebro}
SELECT min(name), max(name), max(name COLLATE "C"), max(plain COLLATE by_number), greatest(min(name), 'a') FROM signals;
> min text | max text | max text | max text | greatest text
> Örebro | Zug | Örebro | Zug | Örebro
SELECT name FROM signals WHERE name > 's3' AND name IN ('S10', 'S2', 'Zug') ORDER BY 1 DESC;
> name varchar
> Zug
> S10
SELECT name FROM signals WHERE name > 'a' COLLATE "C" ORDER BY 1;
> name varchar
> Örebro
> s2
SELECT name FROM signals WHERE name LIKE 'S%' OR name = ANY ('{Zug}'::text[]) OR name = 'Oslo'::char(6) ORDER BY 1;
> name varchar
> Oslo
> S2
> S10
> Zug
SELECT count(*) FROM signals a JOIN signals b ON a.name = b.plain WHERE a.plain IN (SELECT name FROM signals);
> count int8
> 6
SELECT name FROM signals UNION SELECT plain FROM signals UNION SELECT 'S3' ORDER BY 1;
> name varchar
> Örebro
> Oslo
> s2
> S2
> S3
> S10
> Zug
SELECT n, rank() OVER (ORDER BY n), lag(n, 1, '') OVER (ORDER BY n) FROM unnest((SELECT array_agg(name) FROM signals)) n ORDER BY 2;
> n varchar | rank int8 | lag varchar
> Örebro | 1 | 
> Oslo | 2 | Örebro
> s2 | 3 | Oslo
> S2 | 4 | s2
> S10 | 5 | S2
> Zug | 6 | S10
SELECT to_jsonb(s), jsonb_build_object(name, name) -> name AS member, format('%s', name), CASE name WHEN 'Zug' THEN 1 END FROM signals s WHERE name = 'Zug';
> to_jsonb jsonb | member jsonb | format text | case int4
> {"name": "Zug", "plain": "Zug", "swedish": "Zug"} | "Zug" | Zug | 1
SELECT name < swedish FROM signals;
> ERROR 42P22
SELECT name || swedish AS both FROM signals WHERE name = swedish COLLATE "C" AND plain = 'Zug';
> both text
> ZugZug
INSERT INTO signals VALUES ('Zug');
> ERROR 23505
INSERT INTO signals (name, plain) SELECT 'new', name FROM signals WHERE name = 'Zug';
> ERROR 23505
INSERT INTO signals VALUES (repeat('x', 21));
> ERROR 22001
PREPARE named AS SELECT name FROM signals WHERE name = $1 AND plain = $1;
> PREPARE
EXECUTE named('Zug');
> name varchar
> Zug

-- Case.
SELECT upper(name), lower(name), upper(plain), name ILIKE 'ö%' AS alike FROM signals WHERE plain = 'Örebro';
> upper text | lower text | upper text | alike bool
> ÖREBRO | örebro | ÖREBRO | t
SELECT upper('straße' COLLATE "de-x-icu"), lower('IŞIK' COLLATE "tr-x-icu"), initcap('élan d''ÉTÉ-über' COLLATE "und-x-icu");
> upper text | lower text | initcap text
> STRASSE | ışık | Élan D'été-Über

-- A nondeterministic collation makes other bytes equal.
CREATE TABLE crews (name text COLLATE caseless PRIMARY KEY, visits int DEFAULT 0);
> CREATE TABLE
CREATE TABLE shifts (crew text COLLATE caseless REFERENCES crews ON DELETE CASCADE, signal text REFERENCES signals ON UPDATE CASCADE);
> CREATE TABLE
CREATE INDEX ON shifts (signal);
> CREATE INDEX
INSERT INTO crews VALUES ('Åsa'), ('Asa');
> INSERT 0 2
INSERT INTO crews VALUES ('ÅSA');
> ERROR 23505
INSERT INTO crews VALUES ('åsa') ON CONFLICT (name) DO UPDATE SET visits = 1 RETURNING *;
> name text | visits int4
> Åsa | 1
> INSERT 0 1
INSERT INTO shifts VALUES ('åsa', 'Zug'), ('ÅSA', 'S2'), ('asa', 'Zug');
> INSERT 0 3
INSERT INTO shifts VALUES ('asa', 'zug');
> ERROR 23503
SELECT count(DISTINCT crew), count(DISTINCT crew COLLATE "C") FROM shifts;
> count int8 | count int8
> 2 | 3
SELECT name, count(*) FROM crews JOIN shifts ON crew = name GROUP BY name ORDER BY name;
> name text | count int8
> Asa | 1
> Åsa | 2
SELECT plain FROM signals WHERE plain = 's2' COLLATE caseless ORDER BY 1;
> plain text
> S2
> s2
SELECT count(*) FROM shifts WHERE crew COLLATE "C" IN (SELECT name FROM crews);
> count int8
> 0
SELECT name LIKE 'a%' FROM crews;
> ERROR 0A000
UPDATE crews SET name = 'ASA' WHERE name = 'asa';
> UPDATE 1
DELETE FROM crews WHERE name = 'åSA';
> DELETE 1
UPDATE signals SET name = 'Zug 2' WHERE name = 'Zug';
> UPDATE 1
SELECT * FROM crews, shifts;
> name text | visits int4 | crew text | signal text
> ASA | 0 | asa | Zug 2

CREATE TABLE reports (title varchar(9) COLLATE caseless, body text COLLATE caseless);
> CREATE TABLE
INSERT INTO reports SELECT 'long', string_agg(md5(n::text), '') FROM generate_series(1, 20000) n;
> INSERT 0 1
CREATE FUNCTION made_up() RETURNS SETOF reports LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT 'LONG'::varchar(9), ''; END $$;
> CREATE FUNCTION
SELECT r.body = upper(r.body) AS same FROM reports r JOIN made_up() m USING (title);
> same bool
> t

-- An index, a domain, a check and a view can have their own.
CREATE UNIQUE INDEX ON signals (plain COLLATE caseless);
> ERROR 23505
CREATE INDEX ON signals (plain COLLATE by_number);
> CREATE INDEX
SELECT plain FROM signals WHERE plain COLLATE by_number BETWEEN 's1' AND 's9' ORDER BY plain COLLATE by_number;
> plain text
> s2
> S2
CREATE DOMAIN label AS text COLLATE by_number CHECK (VALUE < 'a10' COLLATE by_number);
> CREATE DOMAIN
CREATE TABLE labels (label label, tags text[] COLLATE caseless, code text CHECK (code COLLATE by_number > '9'));
> CREATE TABLE
INSERT INTO labels VALUES ('A9', '{Red}', '10');
> INSERT 0 1
INSERT INTO labels VALUES ('A11');
> ERROR 23514
SELECT label, tags @> '{RED}' AS has, 'red' = ANY (tags) AS any, tags[1] = 'rED' AS first FROM labels;
> label text | has bool | any bool | first bool
> A9 | t | t | t
CREATE VIEW listed AS SELECT plain COLLATE by_number AS name FROM signals;
> CREATE VIEW
CREATE TABLE copied AS TABLE listed;
> SELECT 6
SELECT max(name), (SELECT max(name) FROM copied) FROM listed;
> max text | max text
> Zug | Zug
SELECT table_name::text, collation_name::text FROM information_schema.columns WHERE table_name IN ('copied', 'signals') ORDER BY 1, 2;
> table_name text | collation_name text
> copied | by_number
> signals | by_number
> signals | sv-x-icu
> signals | NULL

-- A change of collation orders the indexes anew.
ALTER TABLE signals ALTER plain TYPE text COLLATE caseless;
> ERROR 0A000
DROP VIEW listed;
> DROP VIEW
ALTER TABLE signals ALTER plain TYPE text COLLATE caseless;
> ERROR 23505
ALTER TABLE signals ALTER plain TYPE text COLLATE "sv-x-icu", ALTER name TYPE varchar(20);
> ALTER TABLE
SELECT plain FROM signals WHERE plain > 'p' ORDER BY plain;
> plain text
> S10
> s2
> S2
> Zug
> Örebro
SELECT name FROM signals WHERE name > 'p' ORDER BY name;
> name varchar
> s2
> Örebro
DROP COLLATION caseless;
> ERROR 2BP01
DROP FUNCTION made_up; DROP TABLE shifts, crews, labels, reports;
> DROP FUNCTION
> DROP TABLE
DROP COLLATION caseless;
> DROP COLLATION
SELECT 'a' COLLATE caseless;
> ERROR 42704
