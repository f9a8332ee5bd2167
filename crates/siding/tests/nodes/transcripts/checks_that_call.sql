-- Checks that call users' functions or read the clock.
-- @depot
CREATE VIEW listed AS SELECT constraint_name, row_data->'id' AS id FROM siding.conflicts ORDER BY 1, 2;
CREATE TABLE limits (most int); INSERT INTO limits VALUES (50);
CREATE FUNCTION in_order(low int, high int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN low <= high; END';
CREATE FUNCTION allowed(n int) RETURNS bool LANGUAGE plpgsql
    AS 'BEGIN RETURN n <= (SELECT most FROM limits); EXCEPTION WHEN others THEN RETURN false; END';
CREATE FUNCTION lucky(n int) RETURNS bool LANGUAGE sql AS 'SELECT n < 90 + random()';
CREATE DOMAIN level AS int;
CREATE TABLE spans (id int, low int, high int, note text, level level, due date,
    CONSTRAINT ordered CHECK (in_order(low, high)), CHECK (allowed(low + high)), CHECK (lucky(low + high)));
INSERT INTO spans VALUES (1, 1, 9), (2, 1, 9), (3, 1, 9);
-- @sync
UPDATE spans SET low = 6 WHERE id < 3;
ALTER DOMAIN level ADD CONSTRAINT low_level CHECK (in_order(VALUE, 5));
ALTER TABLE spans ADD CONSTRAINT ahead CHECK (due >= current_date);
-- @tablet
UPDATE spans SET high = 4 WHERE id = 1; UPDATE spans SET high = 6 WHERE id = 2;
INSERT INTO spans (id, level, due) VALUES (4, 6, current_date), (5, 5, current_date - 7);
-- @sync
TABLE listed;
--> ahead | 5
--> low_level | 4
--> ordered | 1
-- @depot
-- @kill
TABLE listed;
--> ahead | 5
--> low_level | 4
--> ordered | 1
UPDATE spans SET note = 'no worse';
UPDATE spans SET low = 7 WHERE id = 2;
--> ERROR 23514
BEGIN; UPDATE spans SET low = 1 WHERE id = 1; DELETE FROM spans WHERE id > 3; TABLE listed;
--> nothing
COMMIT;

-- The list follows the function, on every node.
CREATE OR REPLACE FUNCTION in_order(low int, high int) RETURNS bool LANGUAGE sql AS 'SELECT low < high';
TABLE listed;
--> ordered | 2
-- @sync
-- @tablet
TABLE listed;
--> ordered | 2
-- @depot2
TABLE listed;
--> ordered | 2
