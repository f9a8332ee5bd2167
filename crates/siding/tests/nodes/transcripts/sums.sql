-- @depot
CREATE TABLE stock (id int PRIMARY KEY, region int NOT NULL, qty int NOT NULL, mass numeric(5, 1) NOT NULL DEFAULT 0, note text,
    twice int8 GENERATED ALWAYS AS (qty::int8 * 2) STORED);
CREATE INDEX ON stock (qty);
SELECT siding.set_scope_column('stock', 'region');
INSERT INTO stock SELECT id, 3, 100 FROM generate_series(1, 9) id;
CREATE VIEW listed AS SELECT kind, constraint_name, row_data FROM siding.conflicts;

-- Only some columns can be sums.
SELECT siding.set_merge('stock', 'id', 'sum');
--> ERROR 22023
SELECT siding.set_merge('stock', 'region', 'sum');
--> ERROR 22023
SELECT siding.set_merge('stock', 'note', 'sum_or_set');
--> ERROR 22023
SELECT siding.set_merge('stock', 'sum');
--> ERROR 22023
-- @sync

-- A node that has not heard of the policy sets the value.
SELECT siding.set_merge('stock', 'qty', 'sum'), siding.set_merge('stock', 'mass', 'sum_or_set');
UPDATE stock SET qty = qty - 1 WHERE id = 9;
-- @tablet
UPDATE stock SET qty = qty - 30 WHERE id = 9;
-- @sync
SELECT qty FROM stock WHERE id = 9;
--> 69
TABLE listed;
--> update_update | NULL | {"id": 9, "qty": -1, "_added": ["qty"]}
SELECT siding.dismiss_update(row_id, written_at) FROM siding.lost_updates;
--> t
-- @sync

-- Additions count once through restarts, in scans, indexes and generated columns.
UPDATE stock SET qty = 70 WHERE id = 1;
-- @kill
BEGIN;
UPDATE stock SET qty = qty - 2 WHERE id = 1;
SAVEPOINT one;
UPDATE stock SET qty = 0 WHERE id = 1;
ROLLBACK TO one;
INSERT INTO stock VALUES (1, 3, -3) ON CONFLICT (id) DO UPDATE SET qty = stock.qty + excluded.qty RETURNING qty;
--> 65
COMMIT;
-- @depot2
UPDATE stock SET qty = qty - 5 WHERE id = 1;
-- @depot
UPDATE stock SET qty = qty - 10, note = 'a' WHERE id = 1;
-- @sync
SELECT id, qty, twice, _written_by FROM stock WHERE qty = 50;
--> 1 | 50 | 100 | depot
-- @tablet
SELECT sum(qty), min(qty) FROM stock;
--> 819 | 50
TABLE listed;
--> nothing

-- A merge between an update and its commit is not undone.
BEGIN;
UPDATE stock SET qty = 90 WHERE id = 2;
-- @depot
UPDATE stock SET qty = qty - 1 WHERE id = 2;
-- @sync
-- @tablet
COMMIT;
SELECT qty FROM stock WHERE id = 2;
--> 89

-- A late addition follows its row to another scope.
UPDATE stock SET qty = qty - 7 WHERE id = 1;
-- @depot
UPDATE stock SET region = 4, qty = qty - 1 WHERE id = 1;
-- @sync
-- @tablet4
UPDATE stock SET qty = qty - 2 RETURNING id, qty;
--> 1 | 40

-- Undo takes back one addition, and leaves the earlier and later ones.
-- @tablet
UPDATE stock SET qty = qty - 1 WHERE id = 3;
UPDATE stock SET qty = qty - 20, note = 'wrong' WHERE id = 3;
-- @sync
-- @depot
UPDATE stock SET qty = qty - 4 WHERE id = 3;
SELECT old_data, new_data FROM siding.history WHERE new_data->>'note' = 'wrong';
--> {"id": 3, "qty": 99, "note": null} | {"id": 3, "qty": 79, "note": "wrong"}
SELECT siding.undo(transaction_id) FROM siding.history WHERE new_data->>'note' = 'wrong';
--> 1
SELECT new_data->'qty' FROM siding.history WHERE new_data->>'id' = '3' AND operation = 'insert';
--> 100
DELETE FROM stock WHERE id = 3 RETURNING qty, note;
--> 95 | NULL
SELECT old_data->'qty' FROM siding.history WHERE operation = 'delete';
--> 95
SELECT siding.undo(transaction_id) FROM siding.history WHERE operation = 'delete';
SELECT qty FROM stock WHERE id = 3;
--> 95
INSERT INTO stock VALUES (10, 3, 1);
UPDATE stock SET qty = 2 WHERE id = 10;
SELECT siding.undo(transaction_id) FROM siding.history WHERE operation = 'insert' AND new_data->>'id' = '10';
--> 0

-- An addition to a deleted row is listed.
DELETE FROM stock WHERE id = 4;
-- @tablet
UPDATE stock SET qty = qty + 6 WHERE id = 4;
-- @depot2
UPDATE stock SET qty = qty + 6 WHERE id = 4;
-- @sync
TABLE listed;
--> update_delete | NULL | {"id": 4, "qty": 6, "_added": ["qty"]}
--> update_update | NULL | {"id": 4, "qty": 6, "_added": ["qty"]}
SELECT siding.dismiss(row_id) FROM siding.conflicts LIMIT 1;
TABLE listed;
--> nothing

-- The latest set wins. Additions that it had not seen count on top, and those that came after it are not listed.
UPDATE stock SET mass = mass + 1.5 WHERE id = 5;
-- @sync
UPDATE stock SET mass = 10 WHERE id = 5;
UPDATE stock SET mass = mass + 0.2 WHERE id = 5;
-- @tablet
UPDATE stock SET mass = mass + 3 WHERE id = 5;
-- @depot
UPDATE stock SET mass = 20 WHERE id = 5;
UPDATE stock SET mass = mass + 100 WHERE id = 5;
-- @sync
SELECT mass FROM stock WHERE id = 5;
--> 123.2
TABLE listed;
--> update_update | NULL | {"id": 5, "mass": 10.0}
--> update_update | NULL | {"id": 5, "mass": 3.2, "_added": ["mass"]}
-- @tablet
SELECT siding.dismiss(row_id) FROM siding.conflicts LIMIT 1;
UPDATE stock SET mass = mass + 1 WHERE id = 5;
-- @sync
-- @depot
TABLE listed;
--> nothing

-- An overflow reads as the limit. Nothing is lost, and a wider type shows it.
UPDATE stock SET mass = mass - 900, qty = qty + 2000000000 WHERE id IN (6, 7, 8);
-- @tablet
UPDATE stock SET mass = mass - 900, qty = qty + 2000000000 WHERE id IN (6, 7, 8);
-- @sync
SELECT qty, mass FROM stock WHERE id = 6;
--> 2147483647 | -1800.0
SELECT kind, constraint_name, count(*) FROM listed GROUP BY 1, 2;
--> check | stock_qty_overflow | 3
UPDATE stock SET qty = qty - 2000000000, mass = mass - 8000 WHERE id = 7;
UPDATE stock SET qty = 12 WHERE id = 8;
-- @depot
UPDATE stock SET mass = mass - 8000 WHERE id = 7;
ALTER TABLE stock DROP twice;
ALTER TABLE stock ALTER qty TYPE smallint;
--> ERROR 0A000
ALTER TABLE stock ALTER qty TYPE bigint USING qty * 10;
--> ERROR 0A000
ALTER TABLE stock ALTER mass TYPE numeric(9, 0);
--> ERROR 0A000
ALTER TABLE stock ALTER qty TYPE bigint USING qty::bigint;
ALTER TABLE stock ALTER qty TYPE numeric(22, 1);
-- @sync
SELECT qty, mass FROM stock WHERE id IN (6, 7, 8) ORDER BY qty;
--> 12.0 | -1800.0
--> 2000000100.0 | -9999.9
--> 4000000100.0 | -1800.0
UPDATE stock SET mass = 'NaN' WHERE id = 7;
UPDATE stock SET mass = CASE WHEN mass = 'NaN' THEN 1 END WHERE id = 7;
SELECT mass FROM stock WHERE id = 7;
--> 1.0
TABLE listed;
--> nothing

-- Under another policy it keeps its total, and a late addition still counts.
ALTER TABLE stock ALTER qty DROP NOT NULL;
--> ERROR 0A000
SELECT siding.set_merge('stock', 'qty', 'latest');
ALTER TABLE stock ALTER qty DROP NOT NULL;
CREATE UNIQUE INDEX ON stock (id, qty);
--> ERROR 0A000
UPDATE stock SET qty = qty - 9 WHERE id = 2;
-- @tablet
UPDATE stock SET qty = qty - 1 WHERE id = 2;
-- @sync
SELECT qty FROM stock WHERE id = 2;
--> 79.0
SELECT row_data FROM siding.lost_updates;
--> {"id": 2, "qty": -1.0, "_added": ["qty"]}

-- A drop lists only the additions that it had not seen.
UPDATE stock SET mass = mass + 4 WHERE id = 2;
-- @depot
ALTER TABLE stock DROP mass;
-- @sync
SELECT kind, row_data->'id', row_data->'mass', row_data->'_added' FROM listed;
--> removed | NULL | NULL | NULL
--> schema | 2 | 4.0 | ["mass"]
SELECT old_data->'mass' FROM siding.history WHERE old_data->>'id' = '5' AND NOT new_data ? 'mass';
--> 124.2
SELECT siding.dismiss(row_id) FROM siding.conflicts;
TABLE listed;
--> nothing

-- Rows that leave the global scope take their sums along.
CREATE TABLE bins (id int PRIMARY KEY, region int);
INSERT INTO bins VALUES (1, 3);
ALTER TABLE bins ADD qty int NOT NULL DEFAULT 10 CHECK (qty >= 0);
SELECT siding.set_merge('bins', 'qty', 'sum');
-- @sync
UPDATE bins SET qty = qty - 6;
SELECT siding.set_scope_column('bins', 'region', freeze => true);
-- @tablet4
UPDATE bins SET qty = qty - 6;
-- @sync
-- @sync
-- @tablet
TABLE listed;
--> check | bins_qty_check | {"id": 1, "qty": -2, "region": 3}
UPDATE bins SET qty = qty + 5;
-- @depot
UPDATE bins SET qty = qty + 1;
-- @sync
SELECT qty FROM bins;
--> 4
-- @depot other
DROP TABLE bins, stock;
SELECT kind, row_data->>'table' FROM listed ORDER BY 2;
--> removed | bins
--> removed | stock
