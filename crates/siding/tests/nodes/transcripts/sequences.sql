-- @depot
CREATE TABLE narrow (id serial PRIMARY KEY, node text);
CREATE TABLE wide (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, node text);
INSERT INTO narrow (node) VALUES ('depot'), ('depot') RETURNING id;
--> 1
--> 2
-- A clean stop leaves no gap, and a crash a small one.
-- @restart
INSERT INTO narrow (node) VALUES ('depot') RETURNING id;
--> 3
-- @kill
INSERT INTO narrow (node) VALUES ('depot') RETURNING id BETWEEN 4 AND 36;
--> t
-- @sync

-- Everybody inserts offline, across the ends of blocks and across restarts.
INSERT INTO narrow (node) SELECT 'depot' FROM generate_series(1, 3000); INSERT INTO wide (node) SELECT 'depot' FROM generate_series(1, 100);
-- @depot2
INSERT INTO narrow (node) SELECT 'depot2' FROM generate_series(1, 3000); INSERT INTO wide (node) SELECT 'depot2' FROM generate_series(1, 100);
-- @tablet
INSERT INTO narrow (node) SELECT 'tablet' FROM generate_series(1, 3000); INSERT INTO wide (node) SELECT 'tablet' FROM generate_series(1, 100);
-- @kill
INSERT INTO narrow (node) SELECT 'tablet' FROM generate_series(1, 3000); INSERT INTO wide (node) SELECT 'tablet' FROM generate_series(1, 100);
-- @sync
SELECT count(*), count(DISTINCT id) FROM narrow;
--> 12004 | 12004
SELECT count(*), count(DISTINCT id), max(id) < 2 ^ 53 FROM wide;
--> 400 | 400 | t

-- A load with explicit keys and a setval, on a node that is not the founder. Only the founder counts on from the value itself.
-- @depot2
INSERT INTO narrow VALUES (40000000, 'load'); SELECT setval('narrow_id_seq', 40000000);
INSERT INTO narrow (node) VALUES ('after') RETURNING id > 40000000;
--> t
-- @sync
-- @depot
INSERT INTO narrow (node) VALUES ('after') RETURNING id;
--> 40000001

-- setval to the greatest key, which is another node's, makes nobody collide with that node.
-- @sync
SELECT setval('narrow_id_seq', (SELECT max(id) FROM narrow WHERE node = 'tablet')) > 0;
INSERT INTO narrow (node) SELECT 'last' FROM generate_series(1, 50);
-- @tablet
INSERT INTO narrow (node) SELECT 'last' FROM generate_series(1, 50);
-- @sync
SELECT count(*) FROM siding.conflicts;
--> 0

-- Far up, a node still counts on from the value if no other node has the next ones.
-- @depot
SELECT setval('narrow_id_seq', 2000000000);
SELECT nextval('narrow_id_seq');
--> 2000000001
CREATE SEQUENCE tiny AS smallint;
-- @sync
-- @tablet
SELECT nextval('narrow_id_seq') > 2000000001;
--> t

-- A share runs out with an error, and a wider type brings a new one.
SELECT count(nextval('tiny')) FROM generate_series(1, 1000);
--> ERROR 2200H
-- @depot
ALTER SEQUENCE tiny AS bigint;
-- @sync
-- @tablet
SELECT count(DISTINCT nextval('tiny')) FROM generate_series(1, 1000);
--> 1000
