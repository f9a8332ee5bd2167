-- @depot
CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, note text);
SELECT siding.set_scope_column('defects', 'region');
INSERT INTO defects VALUES (1, 3, 'north'), (2, 4, 'south');
CREATE VIEW plain AS SELECT * FROM defects;
CREATE FUNCTION all_notes() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT string_agg(note, '' '' ORDER BY id) FROM defects); END';
CREATE MATERIALIZED VIEW direct AS SELECT id, note FROM defects;
CREATE UNIQUE INDEX ON direct (id);
CREATE MATERIALIZED VIEW through_view AS SELECT note FROM plain;
CREATE MATERIALIZED VIEW through_function AS SELECT all_notes();
CREATE MATERIALIZED VIEW stacked AS SELECT count(*) FROM direct;
CREATE MATERIALIZED VIEW empty AS SELECT note FROM defects WITH NO DATA;
SELECT siding.set_scope_column('direct', 'id');
--> ERROR 42809
-- @sync

-- A tablet sees what the query gives over its own scopes, however the query reaches the scoped table.
-- @tablet
SELECT direct.*, through_view.*, through_function.*, stacked.* FROM direct, through_view, through_function, stacked;
--> 1 | north | north | north | 1
-- @depot2
SELECT (SELECT count(*) FROM through_view), through_function.*, stacked.* FROM through_function, stacked;
--> 2 | north south | 2

-- Its REFRESH leaves the depots' rows alone.
-- @tablet
INSERT INTO defects VALUES (3, 3, 'new');
REFRESH MATERIALIZED VIEW direct; REFRESH MATERIALIZED VIEW CONCURRENTLY direct; REFRESH MATERIALIZED VIEW empty;
SELECT array_agg(id ORDER BY id), (SELECT count(*) FROM empty) FROM direct;
--> {1,3} | 2
DELETE FROM direct;
--> ERROR 42809
-- @sync
-- @depot
SELECT array_agg(id ORDER BY id) FROM direct;
--> {1,2}
TABLE empty;
--> ERROR 55000
-- @tablet4
TABLE direct;
--> 2 | south

-- Of two refreshes that did not hear of each other, only the later shows, also through an index.
-- @depot
REFRESH MATERIALIZED VIEW direct;
-- @depot2
DELETE FROM defects WHERE id = 2; UPDATE defects SET note = 'later' WHERE id = 1;
REFRESH MATERIALIZED VIEW direct;
-- @sync
-- @depot
SELECT array_agg(id ORDER BY id), count(*) FROM direct;
--> {1,3} | 2
SELECT count(*) FROM direct;
--> 2
SELECT note FROM direct WHERE id = 1;
--> later
SELECT id FROM direct WHERE id = 2;
--> nothing
SELECT count(*) FROM siding.conflicts;
--> 0
CREATE UNIQUE INDEX ON direct (note);

-- That holds if the later one has no rows.
CREATE MATERIALIZED VIEW urgent AS SELECT id FROM defects WHERE note = 'later';
CREATE UNIQUE INDEX ON urgent (id);
-- @sync
REFRESH MATERIALIZED VIEW urgent;
-- @depot2
UPDATE defects SET note = 'done' WHERE id = 1; REFRESH MATERIALIZED VIEW urgent;
-- @sync
SELECT (SELECT count(*) FROM urgent), (SELECT count(*) FROM urgent WHERE id IS NULL), (SELECT count(*) FROM siding.conflicts);
--> 0 | 0 | 0
-- @depot
TABLE urgent;
--> nothing
UPDATE defects SET note = 'later' WHERE id = 3; REFRESH MATERIALIZED VIEW urgent;
TABLE urgent;
--> 3
DROP MATERIALIZED VIEW urgent;

-- A view of unscoped tables is stored on every node, and any of them may refresh it.
CREATE TABLE parts (id int, region int NOT NULL);
INSERT INTO parts VALUES (1, 3);
CREATE VIEW source AS SELECT id FROM parts;
CREATE MATERIALIZED VIEW stock AS SELECT id FROM parts;
CREATE MATERIALIZED VIEW stock_count AS SELECT count(*) FROM stock;
CREATE MATERIALIZED VIEW sourced AS SELECT id FROM source;
INSERT INTO parts VALUES (2, 4);
-- @sync
-- @tablet
TABLE stock;
--> 1
REFRESH MATERIALIZED VIEW stock;
-- @tablet4
REFRESH MATERIALIZED VIEW stock;
-- @sync
-- @depot
SELECT array_agg(id ORDER BY id) FROM stock;
--> {1,2}

-- A view can come to read a scoped table later. The first refresh on a depot then takes it off the tablets.
CREATE OR REPLACE VIEW source AS SELECT id FROM defects;
-- @sync
-- @tablet4
REFRESH MATERIALIZED VIEW sourced;
--> ERROR 42501
-- @depot
REFRESH MATERIALIZED VIEW sourced;
-- @sync
-- @tablet4
TABLE sourced;
--> nothing

-- So does giving its table a scope, even if another depot makes the view meanwhile. The refresh of a
-- tablet that has not heard of the scope does not replace that of a depot which has.
-- @depot2
-- @take
CREATE MATERIALIZED VIEW unaware AS SELECT id FROM parts;
-- @depot
REFRESH MATERIALIZED VIEW stock_count;
SELECT siding.set_scope_column('parts', 'region', freeze => true);
INSERT INTO parts VALUES (3, 3); REFRESH MATERIALIZED VIEW stock;
-- @tablet4
REFRESH MATERIALIZED VIEW stock;
-- @sync
-- @depot
SELECT array_agg(id ORDER BY id), (TABLE stock_count), (SELECT count(*) FROM unaware) FROM stock;
--> {1,2,3} | 2 | 2
-- @tablet4
SELECT array_agg(id ORDER BY id), (TABLE stock_count), (TABLE unaware) FROM stock;
--> {2} | 1 | 2

-- Hiding the rows would not do: a tablet does not store them.
SELECT count(*), sum(pg_relation_size(oid)) FROM pg_class WHERE relkind = 'm';
--> 9 | 0
-- @depot
SELECT count(*) FROM pg_class WHERE relkind = 'm' AND pg_relation_size(oid) > 0;
--> 8
