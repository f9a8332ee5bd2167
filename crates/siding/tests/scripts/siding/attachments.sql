-- Attachment columns, and the list of rules.
CREATE SCHEMA "Yard";
> CREATE SCHEMA
CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL);
> CREATE TABLE
CREATE TABLE "Yard".a_scans (defect int REFERENCES defects, "Page" bytea);
> CREATE TABLE
CREATE TABLE photos (id int PRIMARY KEY, caption text, jpeg bytea, thumbnail bytea);
> CREATE TABLE
INSERT INTO photos VALUES (1, 'before the rule', repeat('a', 5000)::bytea), (2, 'none', NULL);
> INSERT 0 2
SELECT siding.dump_rules();
> dump_rules text
>

-- Only a stored bytea column of a permanent table can be one.
SELECT siding.set_attachment('photos', 'caption');
> ERROR 42804
SELECT siding.set_attachment('photos', 'absent');
> ERROR 42703
SELECT siding.set_attachment('photos', NULL);
> ERROR 22004
CREATE TEMP TABLE scratch (jpeg bytea);
> CREATE TABLE
SELECT siding.set_attachment('scratch', 'jpeg');
> ERROR 42809
CREATE INDEX by_hash ON photos (md5(jpeg));
> CREATE INDEX
SELECT siding.set_attachment('photos', 'jpeg');
> ERROR 0A000
DROP INDEX by_hash;
> DROP INDEX

-- It is transactional.
BEGIN;
> BEGIN
SELECT siding.set_attachment('photos', 'jpeg');
> set_attachment void
>
SELECT * FROM siding.rules;
> object text | rule text | value text
> photos.jpeg | attachment | true
ROLLBACK;
> ROLLBACK
SELECT * FROM siding.rules;
> object text | rule text | value text
SELECT siding.set_attachment('photos', 'jpeg'), siding.set_attachment('photos', 'jpeg');
> set_attachment void | set_attachment void
>  | 
INSERT INTO photos VALUES (3, 'large', repeat('b', 100000)::bytea), (4, 'tiny', '\x01');
> INSERT 0 2
SELECT id, table_name, column_name, bytes, is_local FROM siding.attachments JOIN photos ON row_id = _row_id ORDER BY id;
> id int4 | table_name text | column_name text | bytes int8 | is_local bool
> 1 | photos | jpeg | 5000 | t
> 3 | photos | jpeg | 100000 | t
> 4 | photos | jpeg | 1 | t

-- Nothing in the schema may need the bytes.
CREATE INDEX ON photos (jpeg);
> ERROR 0A000
CREATE INDEX ON photos (md5(jpeg));
> ERROR 0A000
CREATE INDEX ON photos (id) WHERE jpeg <> '';
> ERROR 0A000
ALTER TABLE photos ADD UNIQUE (jpeg);
> ERROR 0A000
ALTER TABLE photos ADD CHECK (substr(jpeg, 1, 2) <> '\xffd8') NOT VALID;
> ERROR 0A000
ALTER TABLE photos ADD COLUMN hash text GENERATED ALWAYS AS (md5(jpeg)) STORED;
> ERROR 0A000
ALTER TABLE photos ALTER jpeg TYPE text USING encode(jpeg, 'hex');
> ERROR 0A000
SELECT siding.set_scope_column('photos', 'jpeg');
> ERROR 0A000
CREATE DOMAIN image AS bytea;
> CREATE DOMAIN
CREATE TABLE drawings (png image);
> CREATE TABLE
SELECT siding.set_attachment('drawings', 'png');
> set_attachment void
>
ALTER DOMAIN image ADD CHECK (get_byte(VALUE, 0) = 137);
> ERROR 0A000
ALTER DOMAIN image ADD CHECK (length(VALUE) > 0);
> ALTER DOMAIN
DROP TABLE drawings;
> DROP TABLE

-- Its length, and whether it is NULL, are in the row.
CREATE INDEX ON photos (length(jpeg)) WHERE jpeg IS NOT NULL;
> CREATE INDEX
ALTER TABLE photos ADD CHECK (octet_length(jpeg) < 200000);
> ALTER TABLE
ALTER TABLE photos ADD COLUMN size int GENERATED ALWAYS AS (length(jpeg)) STORED;
> ALTER TABLE
INSERT INTO photos VALUES (5, 'too large', repeat('c', 200000)::bytea);
> ERROR 23514
UPDATE photos SET thumbnail = jpeg, jpeg = jpeg || jpeg WHERE id = 1;
> UPDATE 1
SELECT id, size, md5(jpeg), md5(thumbnail) FROM photos WHERE jpeg IS NOT NULL ORDER BY length(jpeg);
> id int4 | size int4 | md5 text | md5 text
> 4 | 1 | 55a54008ad1ba589aa210d2629c1df41 | NULL
> 1 | 10000 | 0d0c9c4db6953fee9e03f528cafd7d3e | 7aaa7dec709fa4fa82f3746abfd80bdb
> 3 | 100000 | 09bfb3d92f4ec0691eec3644563f3ef4 | NULL
SELECT * FROM siding.check();
> object text | row_id uuid | problem text

-- A parent's scope comes before its children's, whatever their names.
SELECT siding.set_scope_column('defects', 'region'), siding.set_scope_parent('"Yard".a_scans', 'defect');
> set_scope_column void | set_scope_parent void
>  | 
SELECT siding.set_attachment('"Yard".a_scans', 'Page');
> set_attachment void
>
ALTER TABLE photos RENAME jpeg TO "it's";
> ALTER TABLE
SELECT * FROM siding.rules;
> object text | rule text | value text
> defects | scope_column | region
> photos.it's | attachment | true
> Yard.a_scans | scope_parent | defect
> Yard.a_scans.Page | attachment | true
SELECT string_to_table(trim(E'\n' FROM siding.dump_rules()), E'\n') AS line;
> line text
> SELECT siding.set_scope_column('public.defects', 'region');
> SELECT siding.set_attachment('public.photos', 'it''s');
> SELECT siding.set_scope_parent('"Yard".a_scans', 'defect');
> SELECT siding.set_attachment('"Yard".a_scans', 'Page');
DO $$ BEGIN EXECUTE siding.dump_rules(); END $$;
> DO
ALTER TABLE photos DROP "it's" CASCADE;
> NOTICE 00000
> ALTER TABLE
SELECT count(*) FROM siding.rules;
> count int8
> 3
SELECT count(*) FROM siding.attachments;
> count int8
> 0
