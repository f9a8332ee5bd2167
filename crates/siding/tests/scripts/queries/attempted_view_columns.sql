-- A view's column that is attempted below a hash table, a sort or a window fails only where it is used.
CREATE TABLE answers (id int PRIMARY KEY, place int, form jsonb);
> CREATE TABLE
INSERT INTO answers SELECT i, i, jsonb_build_object('mm', i) FROM generate_series(1, 50) i;
> INSERT 0 50
UPDATE answers SET form = '{"mm": "fine"}' WHERE id = 7;
> UPDATE 1
UPDATE answers SET form = '{}' WHERE id = 8;
> UPDATE 1
CREATE VIEW numbers AS SELECT id, place, (form ->> 'mm')::int AS mm FROM answers;
> CREATE VIEW
SELECT sum(CASE WHEN a.id <> 7 THEN a.mm + b.mm END) FROM numbers a JOIN numbers b USING (place);
> sum int8
> 2520
SELECT sum(a.mm + b.mm) FROM numbers a JOIN numbers b USING (place);
> ERROR 22P02
SELECT count(CASE WHEN i <> 7 THEN mm END), count(*) FROM generate_series(1, 60) i
LEFT JOIN (answers a LEFT JOIN numbers n USING (place)) ON a.place = i;
> count int8 | count int8
> 48 | 60
SELECT DISTINCT sum(mm) FILTER (WHERE id <> 7) OVER () FROM numbers;
> sum int8
> 1260
SELECT DISTINCT sum(mm) OVER () FROM numbers;
> ERROR 22P02
-- So does one whose error is no data exception.
CREATE TABLE settings (place int, kind text, value text);
> CREATE TABLE
INSERT INTO settings VALUES (1, 'table', 'answers'), (98, 'word', 'missing'), (99, 'word', 'two words');
> INSERT 0 3
CREATE VIEW targets AS SELECT place, kind, value::regclass::text AS target FROM settings;
> CREATE VIEW
SELECT target FROM answers JOIN targets USING (place);
> target text
> answers
SELECT max(CASE WHEN kind = 'table' THEN target END) OVER () FROM targets LIMIT 1;
> max text
> answers
SELECT max(CASE WHEN place = 98 THEN target END) OVER () FROM targets;
> ERROR 42P01
