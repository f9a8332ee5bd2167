-- A time in a view or a default means what it did to the session that wrote it.
SET timezone = 'UTC';
> SET
CREATE TABLE t (at timestamptz DEFAULT timestamptz '2020-01-01 03:00', day date DEFAULT '01/02/2020'::date + 1, made timestamp DEFAULT 'now'::timestamp);
> CREATE TABLE
CREATE VIEW v AS SELECT extract(epoch FROM at), day::text, '2020-01-01' AS label FROM t WHERE at <= '2020-01-01 03:00' AND day > '01/02/2020';
> CREATE VIEW
SET timezone = 'Asia/Tokyo';
> SET
SET datestyle = 'ISO, DMY';
> SET
INSERT INTO t DEFAULT VALUES;
> INSERT 0 1
INSERT INTO t DEFAULT VALUES;
> INSERT 0 1
SELECT * FROM v;
> extract numeric | day text | label text
> 1577847600.000000 | 2020-01-03 | 2020-01-01
> 1577847600.000000 | 2020-01-03 | 2020-01-01
SELECT count(DISTINCT made) FROM t;
> count int8
> 1
