-- An index on a local time serves comparisons with an instant, even around the hour that the clocks skip.
-- PostgreSQL's own index misses the skipped time, so it is told to scan. Our planner takes no such hints.
SET enable_indexscan = off;
> SET
SET enable_bitmapscan = off;
> SET
SET timezone = 'Europe/London';
> SET
CREATE TABLE visits (at timestamp PRIMARY KEY, day date);
> CREATE TABLE
CREATE INDEX ON visits (day);
> CREATE INDEX
INSERT INTO visits SELECT at, at FROM generate_series(timestamp '2024-01-01', '2024-06-01', '30 minutes') at;
> INSERT 0 7297
SELECT at FROM visits WHERE at >= timestamptz '2024-03-31 02:15+01' AND at < timestamptz '2024-03-31 03:00+01' ORDER BY at;
> at timestamp
> 2024-03-31 01:30:00
> 2024-03-31 02:30:00
SELECT count(*), min(day) FROM visits WHERE day > timestamptz '2024-05-30 00:00+01';
> count int8 | min date
> 49 | 2024-05-31
SELECT count(*) FROM visits WHERE day = timestamp '2024-02-02';
> count int8
> 48

-- A long list is searched, with the same rules for NULL as a short one.
SELECT g, g = ANY (ARRAY(SELECT generate_series(2, 80, 2))), g <> ALL (ARRAY(SELECT nullif(n, 9) FROM generate_series(2, 50) n)) FROM (VALUES (1), (2), (NULL)) v (g);
> g int4 | ?column? bool | ?column? bool
> 1 | f | NULL
> 2 | t | f
> NULL | NULL | NULL
SELECT g FROM generate_series(30, 34) g WHERE g NOT IN (1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31, 33);
> g int4
> 32
> 34

-- Aggregates that are given their rows in order.
CREATE TABLE scores (x int, y text);
> CREATE TABLE
INSERT INTO scores VALUES (1, 'a'), (1, 'a'), (3, 'a'), (3, 'c'), (NULL, 'z');
> INSERT 0 5
SELECT rank(3, 'b') WITHIN GROUP (ORDER BY x DESC, y), dense_rank(3) WITHIN GROUP (ORDER BY x) FROM scores;
> rank int8 | dense_rank int8
> 3 | 2
SELECT percent_rank(2) WITHIN GROUP (ORDER BY x), cume_dist(NULL) WITHIN GROUP (ORDER BY x NULLS FIRST) FROM scores;
> percent_rank float8 | cume_dist float8
> 0.4 | 0.3333333333333333
SELECT mode() WITHIN GROUP (ORDER BY x DESC), percentile_cont(ARRAY[0.25, 0.5]) WITHIN GROUP (ORDER BY x), percentile_disc(0.9) WITHIN GROUP (ORDER BY y) FROM scores;
> mode int4 | percentile_cont _float8 | percentile_disc text
> 3 | {1,2} | z

-- Rows compare field by field.
SELECT (1, NULL) < (2, 0), (1, NULL) < (1, 0), (1, 2) <= (1, 2), (1, NULL) = (2, NULL), (1, NULL) IS DISTINCT FROM (1, NULL);
> ?column? bool | ?column? bool | ?column? bool | ?column? bool | ?column? bool
> t | NULL | t | f | f
SELECT greatest('{}'::json, '[]'::json);
> ERROR 42883

-- The longest match wins, as in POSIX.
SELECT substring('abcd' FROM 'a|ab|abc'), substring('abcdefg' SIMILAR 'a*#"%#"g*' ESCAPE '#'), regexp_replace('aaa', 'a+?', 'x');
> substring text | substring text | regexp_replace text
> abc | abcdefg | xaa

SET datestyle = 'German';
> SET
SELECT date '01.02.2024', timestamptz '2024-07-01 10:00', to_json(date '2024-02-01');
> date date | timestamptz timestamptz | to_json json
> 01.02.2024 | 01.07.2024 10:00:00 BST | "2024-02-01"
SET datestyle = 'Postgres, MDY';
> SET
SELECT date '01/02/2024', timestamp '2024-07-01 10:00:00.5';
> date date | timestamp timestamp
> 01-02-2024 | Mon Jul 01 10:00:00.5 2024
