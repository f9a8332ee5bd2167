-- The rules that make transactions urgent.
CREATE TABLE defects (id int PRIMARY KEY, severity int, note text);
CREATE TABLE alarms (id int PRIMARY KEY);
CREATE VIEW grave AS SELECT * FROM defects;
CREATE TEMP TABLE scratch (id int);
CREATE FUNCTION is_grave(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN $1 > 3; END $$;

-- Unsuitable arguments.
SELECT siding.set_priority('defects', 'high');
SELECT siding.set_priority('defects', 'normal', 'severity > 3');
SELECT siding.set_priority('grave', 'urgent');
SELECT siding.set_priority('scratch', 'urgent');
SELECT siding.set_priority('defects', 'urgent', 'severity >');
SELECT siding.set_priority('defects', 'urgent', 'severity');
SELECT siding.set_priority('defects', 'urgent', 'absent > 3');
SELECT siding.set_priority('defects', 'urgent', 'random() > 0.5');
SELECT siding.set_priority('defects', 'urgent', 'is_grave(severity)');
SELECT siding.set_priority('defects', 'urgent', 'id IN (SELECT id FROM alarms)');
SELECT siding.set_priority('defects', 'urgent', 'max(severity) > 3');
SELECT siding.set_priority('defects', NULL);
SET siding.priority = 'high';

-- It is transactional.
BEGIN;
SELECT siding.set_priority('alarms', 'urgent');
SELECT * FROM siding.rules;
ROLLBACK;
SELECT * FROM siding.rules;

-- It is listed and dumped, and follows its columns.
SELECT siding.set_priority('alarms', 'urgent'), siding.set_priority('defects', 'urgent', $$10 / severity < 3 OR note = 'it''s'$$);
ALTER TABLE defects RENAME severity TO "How bad";
SELECT * FROM siding.rules;
SELECT objname, label FROM pg_seclabels ORDER BY objname;
SELECT string_to_table(trim(E'\n' FROM siding.dump_rules()), E'\n') AS line;
DO $$ BEGIN EXECUTE siding.dump_rules(); END $$;
SELECT count(*) FROM siding.rules;

-- A condition that fails for a row does not fail the commit.
INSERT INTO defects VALUES (1, 0, NULL), (2, NULL, NULL);
ALTER TABLE defects ALTER "How bad" TYPE bigint;
ALTER TABLE defects ALTER "How bad" TYPE text;
ALTER TABLE defects DROP note;
SELECT * FROM siding.rules;
SELECT siding.set_priority('alarms', 'normal');
SELECT * FROM siding.rules;

-- The setting.
BEGIN;
SET LOCAL siding.priority = 'urgent';
SHOW siding.priority;
COMMIT;
SHOW siding.priority;

-- Only an administrator sets a rule.
CREATE ROLE crew;
SET ROLE crew;
SELECT siding.set_priority('alarms', 'urgent');
