-- What only advises PostgreSQL is kept and shown.
-- Only Siding has a notice for UNLOGGED, about the mode `local`.
SET client_min_messages = warning;
> SET
CREATE UNLOGGED TABLE t (a int PRIMARY KEY, b text, r int4range);
> CREATE TABLE
RESET client_min_messages;
> RESET
ALTER TABLE t ALTER b SET STATISTICS 500, ALTER b SET STORAGE external, ALTER b SET COMPRESSION pglz, ALTER b SET (n_distinct = 9);
> ALTER TABLE
ALTER TABLE t REPLICA IDENTITY USING INDEX t_pkey, CLUSTER ON t_pkey, SET WITHOUT OIDS, DISABLE ROW LEVEL SECURITY;
> ALTER TABLE
SELECT attstattarget, attstorage, attcompression, 'n_distinct=9' = ANY (attoptions) AS told
FROM pg_attribute WHERE attrelid = 't'::regclass AND attname = 'b';
> attstattarget int4 | attstorage char | attcompression char | told bool
> 500 | e | p | t
SELECT relpersistence, relreplident, indisreplident, indisclustered FROM pg_class, pg_index WHERE oid = indrelid AND relname = 't';
> relpersistence char | relreplident char | indisreplident bool | indisclustered bool
> u | i | t | t
ALTER TABLE t SET LOGGED, REPLICA IDENTITY FULL, SET WITHOUT CLUSTER, SET TABLESPACE pg_default;
> ALTER TABLE
SELECT relpersistence, relreplident, indisreplident, indisclustered FROM pg_class, pg_index WHERE oid = indrelid AND relname = 't';
> relpersistence char | relreplident char | indisreplident bool | indisclustered bool
> p | f | f | f
ALTER TABLE t ALTER a SET STORAGE external;
> ERROR 0A000
ALTER TABLE t CLUSTER ON missing;
> ERROR 42704
CREATE INDEX ON t USING gist (r);
> CREATE INDEX
CREATE INDEX ON t USING gist (a);
> ERROR 42704
CREATE FUNCTION f() RETURNS SETOF int STABLE PARALLEL SAFE LEAKPROOF COST 5 ROWS 2 LANGUAGE sql AS 'SELECT 1';
> CREATE FUNCTION
SELECT procost, prorows, proparallel, proleakproof, pg_get_functiondef(oid) FROM pg_proc WHERE proname = 'f';
> procost float4 | prorows float4 | proparallel char | proleakproof bool | pg_get_functiondef text
> 5 | 2 | s | t | CREATE OR REPLACE FUNCTION public.f()
>  RETURNS SETOF integer
>  LANGUAGE sql
>  STABLE PARALLEL SAFE LEAKPROOF COST 5 ROWS 2
> AS $function$SELECT 1$function$
>

CREATE VIEW v WITH (security_barrier, check_option = local) AS SELECT a, b FROM t WHERE a > 0;
> CREATE VIEW
INSERT INTO v VALUES (0);
> ERROR 44000
ALTER VIEW v RESET (check_option);
> ALTER VIEW
INSERT INTO v VALUES (0);
> INSERT 0 1
ALTER VIEW v RENAME b TO c;
> ALTER VIEW
SELECT reloptions FROM pg_class WHERE relname = 'v';
> reloptions _text
> {security_barrier=true}
CREATE TYPE pair AS (x int, y varchar(3));
> CREATE TYPE
CREATE TABLE alike (LIKE v, LIKE pair);
> CREATE TABLE
SELECT * FROM alike;
> a int4 | c text | x int4 | y varchar

-- An extension's functions come with it.
SELECT digest('a', 'md5');
> ERROR 42883
CREATE EXTENSION pgcrypto;
> CREATE EXTENSION
CREATE EXTENSION "uuid-ossp";
> CREATE EXTENSION
SELECT digest('a', 'sha1'), hmac('a', 'key', 'sha256'), length(gen_random_bytes(5));
> digest bytea | hmac bytea | length int4
> \x86f7e437faa5a7fce15d1ddcb9eaeaea377667b8 | \x780c3db4ce3de5b9e55816fba98f590631d96c075271b26976238d5f4444219b | 5
SELECT crypt('secret', '$2a$04$RQiOJ.3ELirrXwxIZY8q0O'), crypt('secret', h) = h AS fits FROM crypt('secret', gen_salt('bf', 4)) h;
> crypt text | fits bool
> $2a$04$RQiOJ.3ELirrXwxIZY8q0OGqC/xA3DxkElJmHQQZNeGDU8NDI3aDW | t
SELECT uuid_generate_v5(uuid_ns_dns(), 'a'), uuid_generate_v3(uuid_ns_url(), 'a'), substr(uuid_generate_v1()::text, 15, 1);
> uuid_generate_v5 uuid | uuid_generate_v3 uuid | substr text
> 4f3f2898-69e3-5a0d-820a-c4e87987dbce | 33838e93-63bc-3732-bf9e-b68d970b79c2 | 1

-- What drivers and schema tools ask.
SELECT count(*), md5(string_agg(k::text, '' ORDER BY word)) FROM pg_get_keywords() k;
> count int8 | md5 text
> 460 | ee825b2a881919ee312aa9186379fb00
CREATE INDEX sorted ON t (a DESC, b) INCLUDE (r);
> CREATE INDEX
SELECT p, array_agg(pg_index_column_has_property('sorted', n, p) ORDER BY n) FROM generate_series(0, 4) n,
unnest('{asc,desc,nulls_first,nulls_last,orderable,returnable,search_array,search_nulls,other}'::text[]) p GROUP BY 1 ORDER BY 1;
> p text | array_agg _bool
> asc | {NULL,f,t,NULL,NULL}
> desc | {NULL,t,f,NULL,NULL}
> nulls_first | {NULL,t,f,NULL,NULL}
> nulls_last | {NULL,f,t,NULL,NULL}
> orderable | {NULL,t,t,f,NULL}
> other | {NULL,NULL,NULL,NULL,NULL}
> returnable | {NULL,t,t,t,NULL}
> search_array | {NULL,t,t,NULL,NULL}
> search_nulls | {NULL,t,t,NULL,NULL}
SELECT amname, pg_indexam_has_property(oid, 'can_order') FROM pg_am WHERE amname IN ('btree', 'gin') ORDER BY 1;
> amname name | pg_indexam_has_property bool
> btree | t
> gin | f
