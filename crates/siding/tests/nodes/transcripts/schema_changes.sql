-- @depot
CREATE TYPE grade AS ENUM ('low', 'high');
CREATE TABLE t (id int PRIMARY KEY, small bigint, label varchar(20), price int, grade grade, spare text);
CREATE INDEX ON t (small);
INSERT INTO t VALUES (1, 1, 'one', 100, 'low', 'x'), (2, 2, 'two', 200, 'high', 'y');
-- @sync

-- A week on the old schema.
-- @tablet
UPDATE t SET small = 11, price = 150 WHERE id = 1;
INSERT INTO t VALUES (3, 5000000000, 'three', NULL, 'low'), (4, 4, 'much too long', NULL, 'high'), (5, -5, 'two', NULL, NULL);
-- @depot
ALTER TABLE t RENAME TO items;
ALTER TABLE items ALTER small TYPE int, ALTER label TYPE varchar(5);
ALTER TABLE items ALTER price TYPE numeric USING price / 100.0;
ALTER TABLE items ADD CONSTRAINT positive CHECK (small > 0), ADD CONSTRAINT labels UNIQUE (label);
ALTER TABLE items ADD made text NOT NULL DEFAULT 'then';
ALTER TABLE items ALTER made SET DEFAULT 'now';
ALTER TYPE grade ADD VALUE 'middling' BEFORE 'high';
ALTER TYPE grade RENAME VALUE 'low' TO 'lowest';
-- @sync
-- @tablet
SELECT id, small, label, round(price, 2), grade, made FROM items ORDER BY id;
--> 1 | 11 | one | 1.50 | lowest | then
--> 2 | 2 | two | 2.00 | high | then
--> 3 | NULL | three | NULL | lowest | then
--> 4 | 4 | NULL | NULL | high | then
--> 5 | -5 | two | NULL | NULL | then
SELECT id FROM items WHERE small = 11;
--> 1
SELECT kind, constraint_name, row_data->'id', row_data->'small', row_data->>'label', row_data->'price' = '150' FROM siding.conflicts ORDER BY 1, 3;
--> check | positive | 5 | -5 | two | f
--> schema | NULL | 3 | 5000000000 | three | f
--> schema | NULL | 4 | 4 | much too long | f
--> unique | labels | 2 | 2 | two | f
--> unique | labels | 5 | -5 | two | f

-- Widening the type again brings the value back, and dropping a constraint ends its entries.
-- @depot
ALTER TABLE items DROP CONSTRAINT positive, DROP CONSTRAINT labels;
ALTER TABLE items ALTER small TYPE bigint;
SELECT small FROM items WHERE id = 3;
--> 5000000000
SELECT siding.dismiss(row_id) FROM siding.conflicts;
--> t
SELECT count(*) FROM siding.conflicts;
--> 0

-- A column that is dropped and added again is a new one.
ALTER TABLE items DROP spare; ALTER TABLE items ADD spare int;
-- @depot2
UPDATE items SET spare = 'late' WHERE id = 2;
-- @take
CREATE INDEX on_spare ON items (spare);
-- @sync
SELECT count(spare), to_regclass('on_spare') FROM items;
--> 0 | NULL
SELECT kind, row_data->>'sql', siding.dismiss(row_id) FROM siding.conflicts WHERE constraint_name = 'on_spare';
--> schema | CREATE INDEX on_spare ON public.items USING btree (spare) | t
SELECT kind, row_data->>'spare', written_by, siding.dismiss(row_id) FROM siding.conflicts;
--> schema | late | depot2 | t

-- Changes to different properties, and different additions, are all kept.
ALTER TABLE items RENAME label TO name; ALTER TABLE items ADD theirs int DEFAULT 2; ALTER TYPE grade ADD VALUE 'theirs';
-- @depot
-- @take
ALTER TABLE items ALTER label SET DEFAULT 'new'; ALTER TABLE items ADD ours int DEFAULT 1; ALTER TYPE grade ADD VALUE 'ours';
-- @sync
INSERT INTO items (id, grade) VALUES (6, 'theirs') RETURNING name, ours, theirs, made;
--> new | 1 | 2 | now
SELECT count(*), count(DISTINCT attnum) FROM pg_attribute WHERE attrelid = 'items'::regclass AND attnum > 0 AND NOT attisdropped;
--> 9 | 9
SELECT cardinality(enum_range(NULL::grade));
--> 5

-- The same migration, with the same rewrite, on both.
CREATE TABLE both_made (id serial PRIMARY KEY, item int REFERENCES items); INSERT INTO both_made (item) VALUES (1);
ALTER TABLE items ALTER price TYPE int USING price * 100;
-- @depot2
-- @take
CREATE TABLE both_made (id serial PRIMARY KEY, item int REFERENCES items); INSERT INTO both_made (item) VALUES (2);
ALTER TABLE items ALTER price TYPE int USING price * 100;
-- @sync
SELECT item, price FROM both_made JOIN items ON items.id = item ORDER BY 1;
--> 1 | 150
--> 2 | 200
SELECT count(*) FROM pg_constraint WHERE conrelid = 'both_made'::regclass;
--> 2
SELECT count(*) FROM siding.conflicts;
--> 0

-- Two tables end up with one name, and a schema is dropped under a new table. No row is hidden.
CREATE TABLE first (n int); INSERT INTO first VALUES (1); CREATE SCHEMA yard;
-- @sync
ALTER TABLE first RENAME TO second; DROP SCHEMA yard;
-- @depot
-- @take
CREATE TABLE second (n int); INSERT INTO second VALUES (2); CREATE TABLE yard.sheds (n int); INSERT INTO yard.sheds VALUES (3);
-- @sync
SELECT count(*), count(DISTINCT relname) FROM pg_class WHERE relname LIKE 'second%';
--> 2 | 2
SELECT n FROM yard.sheds;
--> 3

-- Late writes to a table that was dropped and made again are not put into the new one.
DROP TABLE both_made; CREATE TABLE both_made (id int);
-- @tablet
UPDATE both_made SET item = 3 WHERE item = 1; INSERT INTO both_made VALUES (77, 4);
-- @sync
SELECT count(*) FROM both_made;
--> 0
SELECT kind, table_name, row_data, siding.dismiss(row_id) FROM siding.conflicts ORDER BY row_data->'item';
--> schema | both_made | {"id": 1, "item": 3} | t
--> schema | both_made | {"id": 77, "item": 4} | t

-- A domain's new constraint holds for late rows too.
-- @depot
CREATE DOMAIN depth AS int; CREATE TABLE holes (depth depth);
-- @sync
ALTER DOMAIN depth ADD CONSTRAINT deep CHECK (VALUE > 0);
-- @tablet
INSERT INTO holes VALUES (1), (-1);
-- @sync
SELECT kind, constraint_name, row_data FROM siding.conflicts;
--> check | deep | {"depth": -1}
DELETE FROM holes;

-- A late row is given a volatile default too, and all nodes agree on it.
INSERT INTO items (id) VALUES (7);
-- @depot
ALTER TABLE items ADD token uuid NOT NULL DEFAULT gen_random_uuid();
-- @sync
-- @tablet
SELECT count(*), count(DISTINCT token), (SELECT count(*) FROM siding.conflicts) FROM items;
--> 7 | 7 | 0
