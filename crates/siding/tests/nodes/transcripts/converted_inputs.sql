-- A late write of a column that a USING read is listed, even if another depot has converted that column meanwhile.
-- @depot
CREATE TABLE loads (id int PRIMARY KEY, amount int, factor int, extra int);
CREATE VIEW listed AS SELECT kind, row_data->'id' AS id, row_data->'factor' AS factor, row_data->'extra' AS extra FROM siding.conflicts ORDER BY 2;
INSERT INTO loads SELECT n, 10, 2, 0 FROM generate_series(1, 5) n;
-- @sync
ALTER TABLE loads ALTER amount TYPE bigint USING amount * factor + extra;
-- @depot2
UPDATE loads SET factor = 3 WHERE id = 1;
-- @take
ALTER TABLE loads ALTER factor TYPE numeric(4, 1), ALTER extra TYPE bigint;
UPDATE loads SET factor = 4.5 WHERE id = 2;
-- @tablet
UPDATE loads SET factor = 5 WHERE id = 3; UPDATE loads SET extra = 1 WHERE id = 4;
-- @sync
SELECT * FROM loads ORDER BY id;
--> 1 | 20 | 3.0 | 0
--> 2 | 20 | 4.5 | 0
--> 3 | 20 | 5.0 | 0
--> 4 | 20 | 2.0 | 1
--> 5 | 20 | 2.0 | 0
TABLE listed;
--> schema | 1 | 3 | 0
--> schema | 2 | 4.5 | 0
--> schema | 3 | 5 | 0
--> schema | 4 | 2.0 | 1

-- What is written in the knowledge of both is not listed, nor after another conversion.
UPDATE loads SET factor = 6.5 WHERE id = 1; INSERT INTO loads VALUES (6, 1, 1.5, 1);
SELECT siding.dismiss(row_id) FROM siding.conflicts WHERE row_data->>'id' IN ('2', '4');
--> t
--> t
-- @depot
-- @take
ALTER TABLE loads ALTER factor TYPE text;
-- @sync
ALTER TABLE loads ALTER factor TYPE text USING factor || 'x';
-- @sync
SELECT id, factor, extra FROM loads ORDER BY id;
--> 1 | 6.5x | 0
--> 2 | 4.5x | 0
--> 3 | 5.0x | 0
--> 4 | 2.0x | 1
--> 5 | 2.0x | 0
--> 6 | 1.5x | 1
TABLE listed;
--> schema | 3 | 5 | 0
