-- Keys that are neighbours in an index and keys that are far apart are checked in different ways. Both are here.
-- @depot
CREATE TABLE parents (id int PRIMARY KEY, code text UNIQUE);
CREATE TABLE children (parent int REFERENCES parents);
INSERT INTO parents SELECT n, md5(n::text) FROM generate_series(2, 20000, 2) AS n;
-- @sync
INSERT INTO parents SELECT n, 'depot' || n FROM generate_series(1, 19999, 14) AS n;
DELETE FROM parents WHERE id % 22 = 0;
-- @depot2
INSERT INTO parents SELECT n, CASE WHEN n % 3 = 0 THEN 'depot' ELSE 'other' END || n FROM generate_series(1, 19999, 2) AS n
WHERE n < 3000 OR n % 97 = 1 OR n BETWEEN 15000 AND 15500;
INSERT INTO children SELECT id FROM parents, generate_series(1, 2) WHERE id < 2000 OR id % 101 = 0;
-- @sync
-- @take
CREATE VIEW expected AS
SELECT _row_id AS row_id, 'parents_pkey' AS name FROM parents WHERE id + 0 IN (SELECT id FROM parents GROUP BY id HAVING count(*) > 1)
UNION ALL SELECT _row_id, 'parents_code_key' FROM parents WHERE code || '' IN (SELECT code FROM parents GROUP BY code HAVING count(*) > 1)
UNION ALL SELECT _row_id, 'children_parent_fkey' FROM children WHERE parent % 22 = 0;
CREATE VIEW differences AS
(TABLE expected EXCEPT ALL SELECT row_id, constraint_name FROM siding.conflicts)
UNION ALL (SELECT row_id, constraint_name FROM siding.conflicts EXCEPT ALL TABLE expected);
SELECT count(DISTINCT name), count(*) > 800, (SELECT count(*) FROM differences) FROM expected;
--> 3 | t | 0
-- @sync

-- The same after the background check, which has run by the time the node is back.
-- @depot
TABLE differences;
--> nothing
SELECT pg_sleep(2.5);
-- @kill
TABLE differences;
--> nothing
