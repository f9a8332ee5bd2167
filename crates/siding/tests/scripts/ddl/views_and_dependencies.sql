CREATE TABLE t (id serial PRIMARY KEY, a int CHECK (a > 0), b text);
> CREATE TABLE
CREATE TABLE u (id int REFERENCES t, a int);
> CREATE TABLE
INSERT INTO t (a, b) VALUES (1, 'one'); INSERT INTO u VALUES (1, 5);
> INSERT 0 1
> INSERT 0 1
CREATE VIEW star AS SELECT * FROM t;
> CREATE VIEW
CREATE VIEW plain (x) AS SELECT a + 1, a, t.b FROM t WHERE a > 0 ORDER BY a;
> CREATE VIEW
CREATE VIEW joined AS SELECT id, s.a, (SELECT max(a) FROM u) FROM (SELECT id, a FROM t) s JOIN u USING (id);
> CREATE VIEW
CREATE VIEW stacked AS SELECT x FROM plain;
> CREATE VIEW
CREATE VIEW twice AS SELECT a, a FROM t;
> ERROR 42701

-- A view keeps its meaning whatever is added or renamed.
ALTER TABLE t ADD c int;
> ALTER TABLE
ALTER TABLE t RENAME a TO z;
> ALTER TABLE
ALTER TABLE t RENAME TO renamed;
> ALTER TABLE
CREATE SCHEMA s;
> CREATE SCHEMA
ALTER TABLE renamed SET SCHEMA s;
> ALTER TABLE
ALTER SCHEMA s RENAME TO moved;
> ALTER SCHEMA
ALTER TABLE plain RENAME x TO y;
> ALTER TABLE
ALTER VIEW plain RENAME TO simple;
> ALTER VIEW
CREATE TABLE t (a text);
> CREATE TABLE
TABLE star;
> id int4 | a int4 | b text
> 1 | 1 | one
TABLE simple;
> y int4 | a int4 | b text
> 2 | 1 | one
TABLE joined;
> id int4 | a int4 | max int4
> 1 | 1 | 5
TABLE stacked;
> x int4
> 2
INSERT INTO moved.renamed (z) VALUES (2) RETURNING *;
> id int4 | z int4 | b text | c int4
> 2 | 2 | NULL | NULL
> INSERT 0 1
SELECT last_value FROM moved.t_id_seq;
> last_value int8
> 2
ALTER TABLE moved.renamed ALTER z TYPE bigint;
> ERROR 0A000
CREATE OR REPLACE VIEW stacked AS SELECT y AS x, 1 AS more FROM simple;
> CREATE VIEW
CREATE OR REPLACE VIEW stacked AS SELECT y AS x FROM simple;
> ERROR 42P16
CREATE OR REPLACE VIEW stacked AS SELECT 'x' AS x, 1 AS more;
> ERROR 42P16
COMMENT ON COLUMN stacked.more IS 'more';
> COMMENT
COMMENT ON TABLE stacked IS 'not a table';
> ERROR 42809
COMMENT ON COLUMN t.nothing IS 'x';
> ERROR 42703
SELECT col_description('stacked'::regclass, 2);
> col_description text
> more

DROP TABLE star;
> ERROR 42809
DROP VIEW simple;
> ERROR 2BP01
DROP VIEW simple, stacked;
> DROP VIEW
ALTER TABLE moved.renamed DROP c;
> ALTER TABLE
ALTER TABLE moved.renamed DROP b;
> ERROR 2BP01
DROP SEQUENCE moved.t_id_seq;
> ERROR 2BP01
DROP TABLE moved.renamed;
> ERROR 2BP01
DROP SCHEMA moved;
> ERROR 2BP01
DROP SCHEMA moved CASCADE;
> NOTICE 00000
> DROP SCHEMA
TABLE joined;
> ERROR 42P01
INSERT INTO u VALUES (9, 9);
> INSERT 0 1
DROP TABLE IF EXISTS u, nothing, nowhere.nothing;
> NOTICE 00000
> NOTICE 00000
> DROP TABLE
DROP INDEX nothing;
> ERROR 42704
CREATE SCHEMA pg_mine;
> ERROR 42939
CREATE SCHEMA IF NOT EXISTS public;
> NOTICE 42P06
> CREATE SCHEMA
DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TABLE t (a int);
> NOTICE 00000
> DROP SCHEMA
> CREATE SCHEMA
> CREATE TABLE

-- A star over a view keeps its columns when that view gains one.
CREATE VIEW narrow AS SELECT 1 AS a;
> CREATE VIEW
CREATE VIEW above AS SELECT *, 2 AS b FROM narrow;
> CREATE VIEW
CREATE OR REPLACE VIEW narrow AS SELECT 1 AS a, 3 AS c;
> CREATE VIEW
TABLE above;
> a int4 | b int4
> 1 | 2

-- Views stay updatable when a column is renamed, and renamed back.
CREATE TABLE stock (id int, amount int); CREATE TABLE wanted (item int, amount int); INSERT INTO wanted VALUES (1, 5);
> CREATE TABLE
> CREATE TABLE
> INSERT 0 1
CREATE VIEW short AS SELECT id, amount FROM stock WHERE amount < (SELECT w.amount FROM wanted w WHERE item = id AND stock.amount > 0);
> CREATE VIEW
CREATE VIEW labelled AS SELECT id, stock.amount AS quantity FROM stock;
> CREATE VIEW
CREATE VIEW ambiguous AS SELECT id, amount FROM stock WHERE 5 IN (SELECT amount FROM wanted);
> CREATE VIEW
ALTER TABLE stock RENAME amount TO quantity;
> ALTER TABLE
INSERT INTO short VALUES (1, 2); UPDATE labelled SET quantity = 3; TABLE short; TABLE ambiguous;
> INSERT 0 1
> UPDATE 1
> id int4 | amount int4
> 1 | 3
> id int4 | amount int4
> 1 | 3
ALTER TABLE stock RENAME quantity TO amount;
> ALTER TABLE
UPDATE short SET amount = 4; TABLE labelled; TABLE ambiguous;
> UPDATE 1
> id int4 | quantity int4
> 1 | 4
> id int4 | amount int4
> 1 | 4
