-- These tables are large enough for scans to be shared among threads, and for columns to be fetched late.
CREATE TYPE state AS ENUM ('open', 'closed');
> CREATE TYPE
CREATE TABLE parent (id int PRIMARY KEY, name text, doc jsonb);
> CREATE TABLE
CREATE TABLE child (id int PRIMARY KEY, parent int, state state, n numeric(8, 2), at timestamptz, doc jsonb);
> CREATE TABLE
INSERT INTO parent SELECT g, 'p' || g, jsonb_build_object('g', g) FROM generate_series(1, 300) g;
> INSERT 0 300
INSERT INTO child
SELECT g, nullif(g % 400, 7), (ARRAY['open', 'closed']::state[])[g % 3], g % 1000 / 8.0, '2020-01-01'::timestamptz + g * interval '7 min',
    jsonb_build_object('g', g) FROM generate_series(1, 24000) g;
> INSERT 0 24000
SET timezone = 'Asia/Tokyo';
> SET
SELECT to_char(at, 'YYYY-MM'), state, count(*), sum(n * 2), sum(10 / (id % 5)) FILTER (WHERE id % 5 > 0) FROM child GROUP BY 1, 2 ORDER BY 1, 2;
> to_char text | state user | count int8 | sum numeric | sum int8
> 2020-01 | open | 2100 | 253498.00 | 8400
> 2020-01 | closed | 2100 | 253523.00 | 8400
> 2020-01 | NULL | 2099 | 253473.00 | 8400
> 2020-02 | open | 1989 | 248981.70 | 7957
> 2020-02 | closed | 1988 | 248912.44 | 7948
> 2020-02 | NULL | 1989 | 248984.44 | 7955
> 2020-03 | open | 2125 | 263948.12 | 8500
> 2020-03 | closed | 2126 | 264045.88 | 8510
> 2020-03 | NULL | 2126 | 264077.38 | 8505
> 2020-04 | open | 1786 | 232612.18 | 7143
> 2020-04 | closed | 1786 | 232558.68 | 7142
> 2020-04 | NULL | 1786 | 232505.18 | 7140
SELECT state, count(n), sum(id), sum(id::int8), avg(id), avg(n), min(at), max(n) FILTER (WHERE id < 0), bool_or(id = 9) FROM child GROUP BY 1 ORDER BY 1;
> state user | count int8 | sum int8 | sum numeric | avg numeric | avg numeric | min timestamptz | max numeric | bool_or bool
> open | 8000 | 95996000 | 95996000 | 11999.500000000000 | 62.4400000000000000 | 2020-01-01 09:07:00+09 | NULL | f
> closed | 8000 | 96004000 | 96004000 | 12000.500000000000 | 62.4400000000000000 | 2020-01-01 09:14:00+09 | NULL | f
> NULL | 8000 | 96012000 | 96012000 | 12001.500000000000 | 62.4400000000000000 | 2020-01-01 09:21:00+09 | NULL | t
SELECT count(*), sum(n), avg(id) FROM child WHERE n < 0;
> count int8 | sum numeric | avg numeric
> 0 | NULL | NULL
SELECT count(*), sum(a.n - b.n) FROM child a JOIN child b ON b.id + 0 = a.id + 1;
> count int8 | sum numeric
> 23999 | 0.13
SELECT count(*), count(p.id), min(name) FROM child c LEFT JOIN parent p ON p.id = c.parent WHERE c.n > 3;
> count int8 | count int8 | min text
> 23400 | 17364 | p1
SELECT count(*) FROM child c WHERE c.n > (SELECT length(name) FROM parent WHERE id = c.parent);
> count int8
> 17268
SELECT c.*, p.doc FROM child c LEFT JOIN parent p ON p.id = c.parent ORDER BY c.n DESC, c.id LIMIT 3;
> id int4 | parent int4 | state user | n numeric | at timestamptz | doc jsonb | doc jsonb
> 999 | 199 | NULL | 124.88 | 2020-01-06 05:33:00+09 | {"g": 999} | {"g": 199}
> 1999 | 399 | open | 124.88 | 2020-01-11 02:13:00+09 | {"g": 1999} | NULL
> 2999 | 199 | closed | 124.88 | 2020-01-15 22:53:00+09 | {"g": 2999} | {"g": 199}
SELECT * FROM child ORDER BY id DESC OFFSET 23000 LIMIT 2;
> id int4 | parent int4 | state user | n numeric | at timestamptz | doc jsonb
> 1000 | 200 | open | 0.00 | 2020-01-06 05:40:00+09 | {"g": 1000}
> 999 | 199 | NULL | 124.88 | 2020-01-06 05:33:00+09 | {"g": 999}

-- Rows keep their order, an error is the first row's that has one, and what needs the session gets it.
SELECT md5(string_agg(id::text, ',')) FROM child WHERE n > 1;
> md5 text
> 4277339be529c277a40665f009d56b61
SELECT sum(CASE id WHEN 15000 THEN id / 0 WHEN 22000 THEN id * 1000000 ELSE 1 END) FROM child;
> ERROR 22012
SELECT max((1259 + id * 0)::regclass::text) FROM child;
> max text
> pg_class
SELECT count(*), sum(length(x)) FROM (SELECT repeat('x', 2000 + id % 2) FROM child) s (x) WHERE x < 'y' GROUP BY x ORDER BY 2;
> count int8 | sum int8
> 12000 | 24000000
> 12000 | 24012000

-- A transaction's own writes are part of it all.
BEGIN;
> BEGIN
UPDATE child SET doc = '"new"', n = 999 WHERE id = 5;
> UPDATE 1
DELETE FROM child WHERE id = 999;
> DELETE 1
SELECT count(*), sum(n) FROM child;
> count int8 | sum numeric
> 23999 | 1499433.49
SELECT * FROM child ORDER BY n DESC, id LIMIT 2;
> id int4 | parent int4 | state user | n numeric | at timestamptz | doc jsonb
> 5 | 5 | closed | 999.00 | 2020-01-01 09:35:00+09 | "new"
> 1999 | 399 | open | 124.88 | 2020-01-11 02:13:00+09 | {"g": 1999}
ROLLBACK;
> ROLLBACK
