-- @depot
CREATE TABLE users (id int PRIMARY KEY, seen int);
CREATE TABLE sessions (key text PRIMARY KEY, id serial, owner int REFERENCES users ON DELETE CASCADE, data text);
CREATE TABLE flashes (session text REFERENCES sessions ON DELETE CASCADE);
CREATE VIEW keys AS SELECT (SELECT count(*) FROM sessions), string_agg(key, ',' ORDER BY key) FROM sessions;
INSERT INTO users VALUES (1), (2);
INSERT INTO sessions (key, owner, data) VALUES ('a', 1, repeat(md5('a'), 4000)), ('b', 2, 'b');
INSERT INTO flashes VALUES ('b');
-- @sync
SELECT siding.set_replication('sessions', 'local');
--> ERROR 42830
BEGIN;
SELECT siding.set_replication('flashes', 'local');
ROLLBACK;
BEGIN;
INSERT INTO sessions (key) VALUES ('c');
SELECT siding.set_replication('flashes', 'local'), siding.set_replication('sessions', 'local');
TABLE keys;
--> 3 | a,b,c
COMMIT;
SELECT siding.set_replication('sessions', 'local');
SELECT siding.set_replication('sessions', 'both');
--> ERROR 0A000
SELECT siding.set_scope_column('sessions', 'owner');
--> ERROR 0A000
CREATE TABLE shared (session text REFERENCES sessions);
--> ERROR 42830
BEGIN;
CREATE TABLE shifts (region int NOT NULL);
SELECT siding.set_scope_column('shifts', 'region');
SELECT siding.set_replication('shifts', 'local');
--> ERROR 0A000
ROLLBACK;

-- The caller keeps the rows, and others start empty. Late writes are listed.
-- @tablet
INSERT INTO sessions VALUES ('late', 0);
UPDATE sessions SET data = 'late' WHERE key = 'b';
-- @sync
TABLE keys;
--> 0 | NULL
SELECT kind, row_data FROM siding.conflicts ORDER BY row_data->>'key';
--> schema | {"key": "b", "data": "late"}
--> schema | {"id": 0, "key": "late"}
SELECT key FROM sessions JOIN siding.conflicts ON _row_id = row_id;
--> nothing
-- @depot2
TABLE keys;
--> 0 | NULL
TRUNCATE sessions CASCADE;
SELECT count(*) FILTER (WHERE siding.dismiss(row_id)) FROM siding.conflicts;
--> 2
-- @depot
SELECT key, length(data), _written_by FROM sessions WHERE owner > 0 ORDER BY 1;
--> a | 128000 | depot
--> b | 1 | depot

-- Their commits are nothing to deliver. A transaction that also writes other tables is sent without them.
-- @sync
-- @tablet
INSERT INTO sessions (key, owner, data) VALUES ('a', 1, repeat(md5('t'), 4000)), ('late', 2, NULL);
UPDATE sessions SET data = 'mine' WHERE key = 'late';
SELECT on_no_depot, siding.reached_depot() FROM siding.unsynced;
--> 0 | t
BEGIN;
SET LOCAL siding.priority = 'urgent';
UPDATE sessions SET data = data || '!';
INSERT INTO flashes VALUES ('late');
UPDATE users SET seen = 1;
COMMIT;
-- @kill
TABLE keys;
--> 2 | a,late
-- @sync
-- @depot
SELECT sum(seen), (SELECT count(*) FROM siding.conflicts) FROM users;
--> 2 | 0
DELETE FROM users WHERE id = 2;
SELECT *, (SELECT count(*) FROM flashes) FROM keys;
--> 2 | a,c | 0

-- A parent that another node has deleted leaves an orphan, which only its own node lists.
-- @sync
TABLE siding.conflicts;
--> nothing
-- @tablet
SELECT kind, row_data->>'key' FROM siding.conflicts;
--> foreign_key | late

-- Large commits, and changes of the schema.
TRUNCATE sessions CASCADE;
INSERT INTO sessions (key) SELECT generate_series(1, 30000);
UPDATE sessions SET data = key;
DELETE FROM sessions WHERE key::int > 2;
-- @depot
CREATE INDEX ON sessions (data);
ALTER TABLE sessions ADD hits int NOT NULL DEFAULT 7, ALTER id TYPE bigint;
-- @sync
-- @tablet
SELECT key, hits FROM sessions WHERE data = '2';
--> 2 | 7
SELECT object, value FROM siding.rules;
--> flashes | local
--> sessions | local
-- @depot
DROP TABLE sessions CASCADE;
-- @sync
TABLE siding.conflicts;
--> nothing
-- @tablet
SELECT count(*) FILTER (WHERE siding.dismiss(row_id)) FROM siding.conflicts;
--> 2
TABLE siding.conflicts;
--> nothing
