-- A view, and the text that a dump has for it, mean what they meant before their sources gained a column.
CREATE TABLE parts AS SELECT 1 AS id;
> SELECT 1
CREATE TABLE stock AS SELECT 1 AS id, 5 AS n;
> SELECT 1
CREATE TABLE tools (id int PRIMARY KEY, spare int, code int);
> CREATE TABLE
INSERT INTO tools VALUES (1, 6, 7);
> INSERT 0 1
CREATE VIEW part_ids AS SELECT 1 AS id;
> CREATE VIEW
CREATE FUNCTION all_parts() RETURNS SETOF parts LANGUAGE plpgsql AS 'BEGIN RETURN QUERY TABLE parts; END';
> CREATE FUNCTION
CREATE VIEW held10 AS WITH s AS (SELECT 1 AS id, 5 AS n) SELECT count(*) FROM parts NATURAL JOIN s;
> CREATE VIEW
CREATE VIEW held11 AS SELECT count(*) FROM parts NATURAL JOIN (SELECT * FROM stock) s;
> CREATE VIEW
CREATE VIEW held12 AS SELECT count(*) FROM parts NATURAL JOIN unnest(ARRAY[5]) AS u (n);
> CREATE VIEW
CREATE VIEW held13 AS SELECT count(*) FROM parts NATURAL JOIN (SELECT 5 AS n) s;
> CREATE VIEW
CREATE VIEW held14 AS SELECT count(n) FROM parts JOIN stock USING (id);
> CREATE VIEW
CREATE VIEW held15 AS SELECT count(j.n) FROM (parts JOIN stock USING (id)) j;
> CREATE VIEW
CREATE VIEW held16 AS SELECT count(*) FROM parts JOIN stock USING (id) JOIN stock s USING (n);
> CREATE VIEW
CREATE VIEW held17 AS SELECT count(*) FROM stock WHERE EXISTS (SELECT FROM parts WHERE n = 5);
> CREATE VIEW
CREATE VIEW held18 AS SELECT count(*) FROM stock s WHERE EXISTS (SELECT FROM parts s2 (code) WHERE n = 5 AND code = 1);
> CREATE VIEW
CREATE VIEW held19 AS SELECT count(*) FROM (SELECT 5 AS n FROM parts GROUP BY n HAVING count(parts) = 1) s;
> CREATE VIEW
CREATE VIEW held20 AS SELECT count(stock.n) FROM all_parts() NATURAL JOIN stock;
> CREATE VIEW
CREATE VIEW held21 AS SELECT count(*) FROM (SELECT n AS m FROM parts, (SELECT 5 AS n) s ORDER BY n) s;
> CREATE VIEW
CREATE VIEW held22 AS SELECT count(n) FROM json_populate_record(NULL::parts, '{"id": 1}') p, stock;
> CREATE VIEW
CREATE VIEW held23 AS SELECT count(*) FROM (SELECT * FROM all_parts() UNION SELECT 1) s;
> CREATE VIEW
CREATE VIEW held24 AS SELECT count(stock.n) FROM part_ids NATURAL JOIN stock;
> CREATE VIEW
CREATE VIEW held25 AS SELECT count(*) FROM stock WHERE EXISTS (SELECT FROM part_ids WHERE n = 5);
> CREATE VIEW
CREATE VIEW held26 AS SELECT count(n) FROM part_ids, stock;
> CREATE VIEW
CREATE VIEW held27 AS SELECT count(code + stock.n) FROM tools NATURAL JOIN stock;
> CREATE VIEW
CREATE VIEW held28 AS SELECT count(code) FROM tools JOIN stock USING (id) JOIN stock s USING (n);
> CREATE VIEW
CREATE VIEW held29 AS SELECT count(j.n) FROM (part_ids JOIN stock USING (id)) j;
> CREATE VIEW
CREATE VIEW held30 AS SELECT code + sum(stock.n) FROM tools NATURAL JOIN stock GROUP BY tools.id;
> CREATE VIEW
CREATE VIEW held31 AS WITH s AS (TABLE stock) SELECT sum(code) FROM tools NATURAL JOIN s;
> CREATE VIEW
CREATE VIEW held32 AS SELECT sum(c) FROM (tools CROSS JOIN stock) j (a, b, c);
> CREATE VIEW
ALTER TABLE parts ADD n int;
> ALTER TABLE
ALTER TABLE tools RENAME spare TO n;
> ALTER TABLE
CREATE OR REPLACE VIEW part_ids AS SELECT 1 AS id, NULL::int AS n;
> CREATE VIEW
CREATE FUNCTION answer(query text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    result text;
BEGIN
    EXECUTE query INTO result;
    RETURN result;
EXCEPTION WHEN others THEN
    RETURN sqlerrm;
END $$;
> CREATE FUNCTION
SELECT viewname::text, answer('TABLE ' || viewname) AS own, answer(definition) AS dumped FROM pg_views WHERE viewname LIKE 'held%' ORDER BY 1;
> viewname text | own text | dumped text
> held10 | 1 | 1
> held11 | 1 | 1
> held12 | 1 | 1
> held13 | 1 | 1
> held14 | 1 | 1
> held15 | 1 | 1
> held16 | 1 | 1
> held17 | 1 | 1
> held18 | 1 | 1
> held19 | 1 | 1
> held20 | 1 | 1
> held21 | 1 | 1
> held22 | 1 | 1
> held23 | 1 | 1
> held24 | 1 | 1
> held25 | 1 | 1
> held26 | 1 | 1
> held27 | 1 | 1
> held28 | 1 | 1
> held29 | 1 | 1
> held30 | 12 | 12
> held31 | 7 | 7
> held32 | 7 | 7
