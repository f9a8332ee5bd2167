-- The rules that make transactions urgent.
CREATE TABLE defects (id int PRIMARY KEY, severity int, note text);
> CREATE TABLE
CREATE TABLE alarms (id int PRIMARY KEY);
> CREATE TABLE
CREATE VIEW grave AS SELECT * FROM defects;
> CREATE VIEW
CREATE TEMP TABLE scratch (id int);
> CREATE TABLE
CREATE FUNCTION is_grave(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN $1 > 3; END $$;
> CREATE FUNCTION

-- Unsuitable arguments.
SELECT siding.set_priority('defects', 'high');
> ERROR 22023
SELECT siding.set_priority('defects', 'normal', 'severity > 3');
> ERROR 22023
SELECT siding.set_priority('grave', 'urgent');
> ERROR 22023
SELECT siding.set_priority('scratch', 'urgent');
> ERROR 22023
SELECT siding.set_priority('defects', 'urgent', 'severity >');
> ERROR 22023
SELECT siding.set_priority('defects', 'urgent', 'severity');
> ERROR 22023
SELECT siding.set_priority('defects', 'urgent', 'absent > 3');
> ERROR 22023
SELECT siding.set_priority('defects', 'urgent', 'random() > 0.5');
> ERROR 22023
SELECT siding.set_priority('defects', 'urgent', 'is_grave(severity)');
> ERROR 22023
SELECT siding.set_priority('defects', 'urgent', 'id IN (SELECT id FROM alarms)');
> ERROR 22023
SELECT siding.set_priority('defects', 'urgent', 'max(severity) > 3');
> ERROR 22023
SELECT siding.set_priority('defects', NULL);
> ERROR 22004
SET siding.priority = 'high';
> ERROR 22023

-- It is transactional.
BEGIN;
> BEGIN
SELECT siding.set_priority('alarms', 'urgent');
> set_priority void
>
SELECT * FROM siding.rules;
> object text | rule text | value text
> alarms | priority | urgent
ROLLBACK;
> ROLLBACK
SELECT * FROM siding.rules;
> object text | rule text | value text

-- It is listed and dumped, and follows its columns.
SELECT siding.set_priority('alarms', 'urgent'), siding.set_priority('defects', 'urgent', $$10 / severity < 3 OR note = 'it''s'$$);
> set_priority void | set_priority void
>  | 
ALTER TABLE defects RENAME severity TO "How bad";
> ALTER TABLE
SELECT * FROM siding.rules;
> object text | rule text | value text
> alarms | priority | urgent
> defects | priority | urgent where (((10 / "How bad") < 3) OR (note = 'it''s'))
SELECT objname, label FROM pg_seclabels ORDER BY objname;
> objname text | label text
> alarms | [["priority","urgent"]]
> defects | [["priority","urgent","(((10 / \"How bad\") < 3) OR (note = 'it''s'))"]]
SELECT string_to_table(trim(E'\n' FROM siding.dump_rules()), E'\n') AS line;
> line text
> SELECT siding.set_priority('public.alarms', 'urgent');
> SELECT siding.set_priority('public.defects', 'urgent', '(((10 / "How bad") < 3) OR (note = ''it''''s''))');
DO $$ BEGIN EXECUTE siding.dump_rules(); END $$;
> DO
SELECT count(*) FROM siding.rules;
> count int8
> 2

-- A condition that fails for a row does not fail the commit.
INSERT INTO defects VALUES (1, 0, NULL), (2, NULL, NULL);
> INSERT 0 2

-- It must suit a column's new type, and goes with a column that it uses.
DROP VIEW grave;
> DROP VIEW
ALTER TABLE defects ALTER "How bad" TYPE bigint;
> ALTER TABLE
ALTER TABLE defects ALTER "How bad" TYPE text;
> ERROR 22023
ALTER TABLE defects DROP note;
> ALTER TABLE
SELECT * FROM siding.rules;
> object text | rule text | value text
> alarms | priority | urgent
SELECT siding.set_priority('alarms', 'normal');
> set_priority void
>
SELECT * FROM siding.rules;
> object text | rule text | value text

-- The setting.
BEGIN;
> BEGIN
SET LOCAL siding.priority = 'urgent';
> SET
SHOW siding.priority;
> siding.priority text
> urgent
> SHOW
COMMIT;
> COMMIT
SHOW siding.priority;
> siding.priority text
> normal
> SHOW

-- Only an administrator sets a rule.
CREATE ROLE crew;
> CREATE ROLE
SET ROLE crew;
> SET
SELECT siding.set_priority('alarms', 'urgent');
> ERROR 42501
