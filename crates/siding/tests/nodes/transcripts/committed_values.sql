-- On one node, a committed value depends on no later DDL and on no setting.
-- @depot
CREATE TYPE grade AS ENUM ('low', 'high');
CREATE DOMAIN rated AS grade;
CREATE TYPE verdict AS (grade grade, points int);
CREATE TABLE t (id int PRIMARY KEY, plain text NOT NULL, many text[], domained text, paired text, back grade, backs grade[]);
CREATE INDEX ON t (plain);
INSERT INTO t VALUES (1, 'low', '{low,high}', 'low', '(low,1)', 'low', '{low}');
ALTER TABLE t ALTER plain TYPE grade USING plain::grade, ALTER many TYPE grade[] USING many::grade[],
    ALTER domained TYPE rated USING domained::rated, ALTER paired TYPE verdict USING paired::verdict,
    ALTER back TYPE text, ALTER backs TYPE text[];
ALTER TYPE grade RENAME VALUE 'low' TO 'poor';
TABLE t;
--> 1 | poor | {poor,high} | poor | (poor,1) | low | {low}
ALTER TYPE grade ADD VALUE 'low';
TABLE t;
--> 1 | poor | {poor,high} | poor | (poor,1) | low | {low}
SELECT id FROM t WHERE plain = 'poor';
--> 1
ALTER TABLE t ALTER plain TYPE text, DROP many, DROP domained, DROP paired;
DROP TYPE grade CASCADE;
-- @restart
TABLE t;
--> 1 | poor | low | {low}

-- Each conversion of a chain applies to the result of the one before.
CREATE TABLE chain (n numeric, code text, at timestamp);
INSERT INTO chain VALUES (1.55, '007', '2027-07-01 12:00');
ALTER TABLE chain ALTER n TYPE numeric(4, 1), ALTER code TYPE int USING code::int, ALTER at TYPE date;
ALTER TABLE chain ALTER n TYPE numeric, ALTER code TYPE text, ALTER at TYPE timestamp;
TABLE chain;
--> 1.6 | 7 | 2027-07-01 00:00:00
SELECT count(*) FROM siding.conflicts;
--> 0

-- A label follows its renames in a generated column's constant, and within a table's row type.
CREATE TYPE state AS ENUM ('open', 'shut');
CREATE TABLE gates (state state, opposite state GENERATED ALWAYS AS (CASE state WHEN 'shut' THEN 'open'::state END) STORED);
CREATE TABLE copies (gate gates);
INSERT INTO gates VALUES ('shut'); INSERT INTO copies SELECT gates FROM gates;
ALTER TYPE state RENAME VALUE 'open' TO 'ajar';
SELECT opposite, gate FROM gates, copies;
--> ajar | (shut,ajar)

-- A generated column's type may change as long as its values do not.
CREATE TABLE thirds (n int, third numeric(4, 1) GENERATED ALWAYS AS (n / 3.0) STORED); INSERT INTO thirds VALUES (1);
ALTER TABLE thirds ALTER third TYPE numeric;
--> ERROR 0A000
ALTER TABLE thirds ALTER third TYPE numeric(9, 1);
TABLE thirds;
--> 1 | 0.3
