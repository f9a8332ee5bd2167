-- A query that locks rows reads their long values from the locked rows, whether or not they have changed meanwhile.
CREATE TABLE documents (id int PRIMARY KEY, next int, body text);
> CREATE TABLE
INSERT INTO documents SELECT i, i + 1, repeat('x', i) FROM generate_series(1, 4) i;
> INSERT 0 4
CREATE VIEW sizes AS SELECT id, next, body, length(body) AS size FROM documents;
> CREATE VIEW
SELECT a.body, b.size FROM sizes a JOIN sizes b ON b.id = a.next ORDER BY a.id FOR UPDATE;
> body text | size int4
> x | 2
> xx | 3
> xxx | 4
SELECT a.body, b.body FROM sizes a LEFT JOIN sizes b ON b.id = a.next WHERE a.size > 2 ORDER BY a.id FOR SHARE OF a;
> body text | body text
> xxx | xxxx
> xxxx | NULL
SELECT s.body, d.body FROM (SELECT * FROM sizes ORDER BY id LIMIT 2) s, documents d WHERE d.id > 2 ORDER BY 1, 2 FOR UPDATE;
> body text | body text
> x | xxx
> x | xxxx
> xx | xxx
> xx | xxxx
BEGIN;
> BEGIN
UPDATE documents SET body = 'changed' WHERE id = 2;
> UPDATE 1
UPDATE documents SET body = '' WHERE id = 4;
> UPDATE 1
b& SELECT a.id, a.body, a.size + b.size FROM sizes a JOIN sizes b ON b.id = a.next WHERE b.size > 0 ORDER BY a.id FOR UPDATE;
COMMIT;
> COMMIT
b: wait;
> id int4 | body text | ?column? int4
> 1 | x | 8
> 2 | changed | 10
