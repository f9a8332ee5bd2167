-- Constraints that not every node could judge in the same way, and those that spare the rows that came before them.
-- @depot
CREATE VIEW listed AS SELECT constraint_name, row_data->'id' AS id FROM siding.conflicts ORDER BY 1, 2;
CREATE FUNCTION is_small(n int) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT n < 100';
CREATE TABLE shifts (
    id int, starts timestamptz, ends timestamptz, low int, high int,
    CONSTRAINT short CHECK (ends <= starts + interval '12 hours'),
    CONSTRAINT mixed CHECK (is_small(low + high) AND low <= high AND random() < 2),
    CONSTRAINT recent CHECK (id < 3 OR starts < now()));
INSERT INTO shifts VALUES (1, '2020-01-01 08:00Z', '2020-01-01 16:00Z', 1, 9), (2, NULL, NULL, 1, 9);
-- @sync
UPDATE shifts SET starts = '2020-01-01 05:00Z' WHERE id = 1; UPDATE shifts SET low = 6 WHERE id = 2;
-- @tablet
UPDATE shifts SET ends = '2020-01-01 19:00Z' WHERE id = 1; UPDATE shifts SET high = 4 WHERE id = 2;
INSERT INTO shifts (id, starts) VALUES (3, now() - interval '1 second');
-- @sync
TABLE listed;
--> mixed | 2
--> short | 1
UPDATE shifts SET id = -id;
UPDATE shifts SET low = 7 WHERE id = -1;
UPDATE shifts SET high = 99 WHERE id = -1;
--> ERROR 23514
DELETE FROM shifts;
-- @sync

-- NOT VALID spares the rows that were written before it, wherever that was, and no later ones.
-- @depot
CREATE TABLE parents (id int PRIMARY KEY);
CREATE TABLE t (id int, parent int, n int, note text);
INSERT INTO t VALUES (1, 9, -1), (2, 9, -1);
-- @sync
-- @tablet
INSERT INTO t VALUES (3, 9, -1); SELECT pg_sleep(0.01);
-- @depot
BEGIN; INSERT INTO t VALUES (4, 9, -1);
ALTER TABLE t ADD CONSTRAINT positive CHECK (n > 0) NOT VALID, ADD CONSTRAINT up FOREIGN KEY (parent) REFERENCES parents NOT VALID;
COMMIT; SELECT pg_sleep(0.01);
TABLE listed;
--> nothing
-- @tablet
INSERT INTO t VALUES (5, 9, -1); UPDATE t SET note = 'later' WHERE id = 2;
-- @depot2
INSERT INTO t VALUES (6, 9, 1);
-- @sync
TABLE listed;
--> positive | 2
--> positive | 5
--> up | 5
--> up | 6
-- @tablet
SELECT count(*) FROM listed;
--> 4
UPDATE t SET note = 'no worse' WHERE id = 5;
UPDATE t SET note = 'as in PostgreSQL' WHERE id = 1;
--> ERROR 23514

-- Once it is validated, it holds for all.
-- @depot
DELETE FROM t; ALTER TABLE t VALIDATE CONSTRAINT positive, VALIDATE CONSTRAINT up;
-- @sync
SELECT kind FROM siding.conflicts;
--> update_delete
