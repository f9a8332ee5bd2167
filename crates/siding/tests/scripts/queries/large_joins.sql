-- These tables are large enough to be planned from the larger samples, and for columns to be decoded late.
CREATE TABLE site (id int PRIMARY KEY, kind int, name text);
> CREATE TABLE
CREATE TABLE visit (id int PRIMARY KEY, site int, day date, cost numeric(8, 2), note text);
> CREATE TABLE
INSERT INTO site SELECT g, nullif(g % 10, 7), 'site ' || g FROM generate_series(1, 300) g;
> INSERT 0 300
INSERT INTO visit SELECT g, nullif(g * 7 % 280, 5), date '2027-01-01' + g % 365, g % 1000 / 8.0, md5(g::text) FROM generate_series(1, 40000) g;
> INSERT 0 40000
-- An OR across tables has a join's key in it, and a filter for each table.
SELECT count(*), sum(cost), max(note) FROM site s, visit v
WHERE (v.site = s.id AND s.kind = 1 AND v.cost < 10) OR (v.site = s.id AND s.kind IN (2, 3) AND v.cost > 120);
> count int8 | sum numeric | max text
> 640 | 40822.40 | ffa9b486ad206c638c657b7ed335635c
SELECT count(*) FROM site s, visit v WHERE (v.site = s.id AND s.kind = 1) OR v.site = s.id;
> count int8
> 39000
SELECT count(*), count(v.id) FROM site s LEFT JOIN visit v
ON (v.site = s.id AND s.kind = 1 AND v.cost < 1) OR (v.site = s.id AND s.kind IS NULL AND v.cost > 124);
> count int8 | count int8
> 339 | 40
SELECT count(*) FROM site s LEFT JOIN visit v ON v.site = s.id WHERE (s.kind = 1 AND v.id IS NULL) OR (s.kind = 4 AND v.cost < 1);
> count int8
> 66
SELECT count(*) FROM site s WHERE NOT EXISTS (
    SELECT FROM visit v WHERE (v.site = s.id AND s.kind = 1 AND v.cost < 9) OR (v.site = s.id AND s.kind = 4 AND v.cost > 9));
> count int8
> 292
-- The few rows that a semi or an anti join yields are the ones to be hashed.
SELECT count(*), sum(id) FROM site s WHERE EXISTS (SELECT FROM visit v WHERE v.site = s.id);
> count int8 | sum int8
> 39 | 5460
SELECT count(*), sum(id) FROM site s WHERE NOT EXISTS (SELECT FROM visit v WHERE v.site = s.kind);
> count int8 | sum int8
> 270 | 40500
SELECT count(*), sum(id) FROM site s WHERE EXISTS (SELECT FROM visit v WHERE v.site = s.id AND v.cost > s.id);
> count int8 | sum int8
> 17 | 1071
SELECT count(*), max(name) FROM site s WHERE NOT EXISTS (SELECT FROM visit v WHERE v.site = s.id AND v.cost > s.id);
> count int8 | max text
> 283 | site 99
SELECT count(*) FROM site s WHERE kind > 99 AND NOT EXISTS (SELECT FROM visit v WHERE v.site = s.id);
> count int8
> 0
SELECT count(*), sum(cost) FROM visit v JOIN site s ON s.id = v.site WHERE s.name = 'none';
> count int8 | sum numeric
> 0 | NULL
-- Outer values come back, though never twice in a row.
SELECT count(*) FROM visit v WHERE id < 3000 AND cost > (SELECT avg(id) FROM site s WHERE s.kind = v.id % 11 AND s.id < v.site);
> count int8
> 1043
SELECT sum((SELECT count(*) FROM site s WHERE s.kind < v.site)) FROM visit v WHERE id < 3000;
> sum numeric
> 785250
-- Columns that are decoded late are the transaction's own, where it has written the row.
BEGIN;
> BEGIN
UPDATE visit SET note = 'z' || id, cost = 1 WHERE id % 1000 = 59;
> UPDATE 40
DELETE FROM visit WHERE id % 730 = 59;
> DELETE 55
SELECT count(*), sum(cost), max(note) FROM visit WHERE day = '2027-03-01';
> count int8 | sum numeric | max text
> 55 | 3421.25 | f3c952bcd6acff0deec623a8593bc698
SELECT count(*), sum(a.cost), max(b.note) FROM visit a JOIN visit b ON b.id = a.id + 1000 WHERE a.day = '2027-03-01';
> count int8 | sum numeric | max text
> 53 | 3301.50 | fad68ee497f1cf9108b630e7ce630e6c
ROLLBACK;
> ROLLBACK
-- A subquery that reads nothing from outside is run once, wherever its condition goes.
CREATE SEQUENCE drawn;
> CREATE SEQUENCE
SELECT id FROM visit WHERE id = (SELECT nextval('drawn'));
> id int4
> 1
SELECT v.id FROM site s JOIN visit v ON v.site = s.id WHERE v.id IN (SELECT nextval('drawn') FROM generate_series(1, 3)) ORDER BY 1;
> id int4
> 2
> 3
> 4
SELECT count(*) FROM (SELECT id FROM site UNION ALL SELECT id FROM visit) u WHERE id = (SELECT nextval('drawn'));
> count int8
> 2
SELECT nextval('drawn');
> nextval int8
> 6
