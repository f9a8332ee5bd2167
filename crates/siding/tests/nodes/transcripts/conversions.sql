-- A change of type is nobody's write, so a delete that races with it has lost nothing. An update that it converts has.
-- @depot
CREATE TABLE t (id int PRIMARY KEY, flag int, pence int);
INSERT INTO t SELECT n, 1, 100 FROM generate_series(1, 5) n;
UPDATE t SET flag = 0, pence = 200 WHERE id = 2;
-- @sync
-- @tablet
DELETE FROM t WHERE id < 5;
-- @depot
UPDATE t SET flag = 0 WHERE id = 3; UPDATE t SET pence = 400 WHERE id = 4;
-- @depot2
-- @take
ALTER TABLE t ALTER flag TYPE bool USING flag::bool;
-- @depot
ALTER TABLE t ALTER flag TYPE bool USING flag::bool;
ALTER TABLE t ALTER pence TYPE numeric USING pence / 100; ALTER TABLE t ALTER pence TYPE text USING pence || ' pounds';
-- @sync
TABLE t;
--> 5 | t | 1 pounds
SELECT kind, row_data, written_by FROM siding.conflicts ORDER BY row_data->'id';
--> update_delete | {"id": 3, "flag": false} | depot
--> update_delete | {"id": 4, "pence": "4 pounds"} | depot
