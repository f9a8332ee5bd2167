CREATE TABLE t (id int, note text, day date);
CREATE VIEW plain AS TABLE t;
CREATE VIEW counted AS SELECT count(*) FROM t;
SELECT pg_relation_is_updatable('t', true), pg_relation_is_updatable('plain', true), pg_relation_is_updatable('counted', true);
SELECT relname FROM pg_statio_all_tables WHERE schemaname = 'public';
SELECT * FROM pg_available_extensions() WHERE name IN ('btree_gist', 'plpgsql', 'tablefunc') ORDER BY 1;
