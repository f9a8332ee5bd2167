\set ON_ERROR_STOP off
INSERT INTO "table" DEFAULT VALUES;
INSERT INTO "table" (path) VALUES ('a_');
INSERT INTO "table" (n) VALUES (950);
INSERT INTO "table" (n) VALUES (-6);
INSERT INTO "table" (labels) VALUES ('{a,b,c}');
INSERT INTO small (n) VALUES (11);
INSERT INTO grouped VALUES (1, 1);
UPDATE log SET n = 1 WHERE message = 'old';
SELECT to_jsonb(t) - 'token', token IS NULL FROM "table" t ORDER BY id;
SELECT enum_range(NULL::"Odd schema"."select"), col_description('small'::regclass, 3);
SELECT * FROM log ORDER BY 1, 2;
SELECT * FROM small ORDER BY 1;
SELECT * FROM renamed;
SELECT * FROM grouped ORDER BY 1;
SELECT * FROM merged ORDER BY 1, 2;
SELECT * FROM shadowed ORDER BY 1;
SELECT * FROM nested ORDER BY 1;
SELECT * FROM listed ORDER BY 1;
SELECT * FROM counted;
SELECT * FROM numbered;
SELECT indexrelid::regclass::text FROM pg_index WHERE indrelid = '"table"'::regclass ORDER BY 1;
SELECT table_name, check_option, is_updatable, is_trigger_insertable_into FROM information_schema.views
WHERE table_name IN ('small', 'grouped', 'merged') ORDER BY 1;
SELECT column_name, is_updatable FROM information_schema.columns WHERE table_name = 'small' ORDER BY 1;
SELECT conname, contype FROM pg_constraint WHERE conrelid = '"table"'::regclass ORDER BY 1;
