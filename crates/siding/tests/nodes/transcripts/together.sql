-- @depot
CREATE TABLE spots (id int PRIMARY KEY, region int, code text UNIQUE, x int, y int, essay text, photo bytea);
SELECT siding.set_scope_column('spots', 'region'), siding.set_attachment('spots', 'photo');
INSERT INTO spots SELECT id, 3, id, 0, NULL, repeat(md5(id::text), 4000) FROM generate_series(1, 3) id;
ALTER TABLE spots ADD z int DEFAULT 7;
SELECT siding.set_merge('spots', 'region', 'together');
--> ERROR 22023
SELECT siding.set_merge('spots', 'photo', 'together');
--> ERROR 22023
-- @sync

-- A node that has not heard of the policy writes single columns.
SELECT siding.set_merge('spots', 'together');
UPDATE spots SET x = 1 WHERE id = 3;
-- @tablet
UPDATE spots SET y = 2 WHERE id = 3;
-- @sync
SELECT x, y FROM spots WHERE id = 3;
--> 1 | 2
DELETE FROM spots WHERE id = 3;

-- The later write brings back NULLs, defaults and large values. Keys and attachments merge by themselves.
UPDATE spots SET y = 5, z = 6, essay = 'short', code = 'new', photo = 'abc' WHERE id = 1;
-- @depot
UPDATE spots SET x = 9, y = y WHERE id = 1;
-- @sync
-- @tablet
SELECT code, x, y, z, length(essay), length(photo) FROM spots WHERE id = 1;
--> new | 9 | NULL | 7 | 128000 | 3
SELECT kind, row_data FROM siding.lost_updates;
--> update_update | {"x": 0, "y": 5, "z": 6, "id": 1, "essay": "short"}

-- A write of a key alone leaves the group alone.
UPDATE spots SET x = 4 WHERE id = 2;
-- @depot
UPDATE spots SET code = 'two', region = 4 WHERE id = 2;
-- @sync
-- @tablet4
SELECT code, x FROM spots;
--> two | 4
-- @depot
SELECT siding.undo(transaction_id) FROM siding.history WHERE new_data->>'x' = '4';
--> 1
SELECT code, x, z FROM spots WHERE id = 2;
--> two | 0 | 7

-- A change of type does not split a group.
ALTER TABLE spots ALTER x TYPE text USING 'x' || x;
UPDATE spots SET x = 'early' WHERE id = 1;
-- @tablet
UPDATE spots SET y = 8 WHERE id = 1;
-- @sync
SELECT x, y FROM spots WHERE id = 1;
--> x9 | 8
