-- A write that a USING did not see is listed, even if another depot saw it and used the column too.
-- @depot
CREATE TABLE loads (id int PRIMARY KEY, amount int, weight int, factor int, extra int);
CREATE VIEW listed AS SELECT kind, row_data->'id' AS id, row_data->'factor' AS factor, row_data->'extra' AS extra FROM siding.conflicts ORDER BY 2;
INSERT INTO loads SELECT n, 10, 100, 2, 0 FROM generate_series(1, 5) n;
INSERT INTO loads VALUES (6, 10, 100, NULL, NULL), (7, 10, 100, NULL, NULL);
-- @sync
ALTER TABLE loads ALTER amount TYPE bigint USING amount * factor + extra;
-- @depot2
UPDATE loads SET factor = 3 WHERE id = 1; UPDATE loads SET extra = 1 WHERE id IN (2, 7);
-- @take
ALTER TABLE loads ALTER weight TYPE bigint USING weight * factor;
ALTER TABLE loads ALTER extra TYPE text USING CASE WHEN random() < 2 THEN coalesce(extra, -1) END;
UPDATE loads SET factor = 4 WHERE id = 3; UPDATE loads SET extra = '9' WHERE id = 4;
-- @sync
SELECT id, coalesce(amount, 0), coalesce(weight, 0) FROM loads ORDER BY id;
--> 1 | 20 | 300
--> 2 | 20 | 200
--> 3 | 20 | 200
--> 4 | 20 | 200
--> 5 | 20 | 200
--> 6 | 0 | 0
--> 7 | 0 | 0
TABLE listed;
--> schema | 1 | 3 | "0"
--> schema | 2 | 2 | "1"
--> schema | 3 | 4 | "0"
--> schema | 4 | 2 | "9"
--> schema | 7 | null | "1"

-- What is written in the knowledge of both is not listed. Later migrations list no more and no less.
UPDATE loads SET factor = 5 WHERE id = 1; UPDATE loads SET factor = 6, extra = '6' WHERE id = 6;
SELECT siding.dismiss(row_id) FROM siding.conflicts WHERE row_data->>'id' IN ('2', '7');
--> t
--> t
-- @sync
-- @depot
-- @take
ALTER TABLE loads ALTER amount TYPE text USING concat(amount, factor, extra);
ALTER TABLE loads ALTER extra TYPE int USING CASE WHEN random() < 2 THEN extra::int END;
-- @sync
SELECT id FROM listed;
--> 3
--> 4
-- A drop also lists the writes that came after the first USING had read the column.
ALTER TABLE loads DROP factor;
-- @sync
SELECT id FROM listed;
--> 1
--> 3
--> 4
--> 6

-- The same if the other depot dropped the column, although the value is gone with it.
-- @depot
CREATE TABLE fares (id int PRIMARY KEY, price int, zone int);
INSERT INTO fares VALUES (1, 10, 2), (2, 10, 2), (3, 10, NULL);
-- @sync
ALTER TABLE fares ALTER price TYPE bigint USING price * zone;
-- @depot2
UPDATE fares SET zone = 3 WHERE id = 1;
-- @take
ALTER TABLE fares DROP zone;
-- @sync
SELECT row_data, siding.dismiss(row_id) FROM siding.conflicts WHERE table_name = 'fares';
--> {"id": 1, "price": 20} | t
SELECT count(*) FROM siding.conflicts WHERE table_name = 'fares';
--> 0
