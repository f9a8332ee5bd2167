-- @depot
CREATE TABLE sites (id serial PRIMARY KEY, region int NOT NULL, code text UNIQUE, lat float8, lon float8);
CREATE TABLE visits (id uuid PRIMARY KEY, site int NOT NULL REFERENCES sites, next_site int REFERENCES sites);
CREATE TABLE tags (site int REFERENCES sites, name text UNIQUE, UNIQUE (site, name));
CREATE TABLE "Bins" ("viewCount" int NOT NULL, stock int, min_stock int NOT NULL, line_num int NOT NULL);
CREATE TABLE jobs (id serial PRIMARY KEY, title text);
CREATE TABLE delayed_jobs (id int PRIMARY KEY, run_at timestamptz);
CREATE TABLE training_sessions (id serial PRIMARY KEY);
CREATE TABLE attendance (session int REFERENCES training_sessions);
CREATE TABLE readings AS SELECT 3 AS region FROM generate_series(1, 10000);
SELECT siding.set_scope_column('sites', 'region'), siding.set_scope_parent('visits', 'site');
SELECT object, suggestion FROM siding.advice;
--> Bins.viewCount | SELECT siding.set_merge('public."Bins"', 'viewCount', 'sum');
--> Bins.stock | SELECT siding.set_merge('public."Bins"', 'stock', 'review');
--> delayed_jobs | SELECT siding.set_replication('public.delayed_jobs', 'local');
--> readings | SELECT siding.set_scope_column('public.readings', 'region', nulls => 'everywhere');
--> sites.lat | SELECT siding.set_merge('public.sites', 'lat', 'together'), siding.set_merge('public.sites', 'lon', 'together');
--> sites_code_key | NULL
--> tags.site | SELECT siding.set_scope_parent('public.tags', 'site', nulls => 'everywhere');
--> tags_name_key | NULL
--> tags_site_name_key | SELECT siding.set_duplicates('public.tags_site_name_key', 'set_aside');
--> training_sessions | NULL
--> visits.next_site | NULL

-- The other nodes are away, so no rows could move.
TRUNCATE readings;
DO $$ DECLARE call text; BEGIN FOR call IN SELECT suggestion FROM siding.advice WHERE suggestion IS NOT NULL LOOP EXECUTE call; END LOOP; END $$;
SELECT count(*), count(suggestion) FROM siding.advice;
--> 4 | 0
