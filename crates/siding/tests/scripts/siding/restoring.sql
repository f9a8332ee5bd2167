-- A dump names owners, grantees and extensions that this node does not have.
SELECT pg_catalog.set_config('search_path', '', false);
> set_config text
>
SET check_function_bodies = false;
> SET
CREATE EXTENSION IF NOT EXISTS "uuid-ossp" WITH SCHEMA public;
> CREATE EXTENSION
COMMENT ON EXTENSION "uuid-ossp" IS 'generate universally unique identifiers (UUIDs)';
> COMMENT
CREATE TABLE public.t (id uuid DEFAULT public.uuid_generate_v4() NOT NULL);
> CREATE TABLE
ALTER TABLE public.t OWNER TO postgres;
> WARNING 42704
> ALTER TABLE
ALTER SCHEMA public OWNER TO postgres;
> WARNING 42704
> ALTER SCHEMA
GRANT SELECT ON TABLE public.t TO reporting;
> WARNING 42704
> GRANT
REVOKE ALL ON SCHEMA public FROM PUBLIC;
> REVOKE
INSERT INTO public.t VALUES (DEFAULT), (DEFAULT);
> INSERT 0 2
SELECT count(DISTINCT id) FROM public.t;
> count int8
> 2
