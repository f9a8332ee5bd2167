CREATE TABLE t (id int, note text, day date);
> CREATE TABLE
CREATE VIEW plain AS TABLE t;
> CREATE VIEW
CREATE VIEW counted AS SELECT count(*) FROM t;
> CREATE VIEW
SELECT pg_relation_is_updatable('t', true), pg_relation_is_updatable('plain', true), pg_relation_is_updatable('counted', true);
> pg_relation_is_updatable int4 | pg_relation_is_updatable int4 | pg_relation_is_updatable int4
> 28 | 28 | 0
SELECT relname FROM pg_statio_all_tables WHERE schemaname = 'public';
> relname name
> t
SELECT * FROM pg_available_extensions() WHERE name IN ('btree_gist', 'plpgsql', 'tablefunc') ORDER BY 1;
> name name | default_version text | comment text
> btree_gist | 1.7 | support for indexing common datatypes in GiST
> plpgsql | 1.0 | PL/pgSQL procedural language
> tablefunc | 1.0 | functions that manipulate whole tables, including crosstab
SELECT count(*) FROM pg_proc WHERE proname IN ('unaccent', 'similarity');
> count int8
> 0
SELECT grantee, privilege_type FROM aclexplode(ARRAY[('=ra/' || current_user)::aclitem]);
> grantee oid | privilege_type text
> 0 | INSERT
> 0 | SELECT
