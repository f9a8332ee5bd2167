-- A week of a tablet's work meets a migration that changed nearly everything that it touched.
-- @depot
CREATE VIEW listed AS SELECT kind, constraint_name, row_data, written_by FROM siding.conflicts ORDER BY 1, 2, 3, 4;
CREATE TYPE mood AS ENUM ('a', 'b');
CREATE TABLE parents (x int, y text, v varchar(10), m mood, n numeric(6, 2), PRIMARY KEY (x, y));
CREATE TABLE children (x int, y text, FOREIGN KEY (x, y) REFERENCES parents ON UPDATE CASCADE ON DELETE SET NULL);
CREATE TABLE users (k int, UNIQUE NULLS NOT DISTINCT (k) DEFERRABLE);
CREATE TABLE log (id int PRIMARY KEY, a int);
INSERT INTO log VALUES (1, 1), (2, 2); INSERT INTO parents VALUES (1, 'a', 'v', 'a', 1), (2, 'b', 'v', 'a', 1);
-- @sync
UPDATE parents SET x = 5 WHERE x = 1; DELETE FROM parents WHERE x = 2; INSERT INTO users VALUES (NULL);
ALTER TABLE parents ALTER v TYPE varchar(3), ALTER n TYPE numeric(3, 1); ALTER TYPE mood RENAME VALUE 'b' TO 'bee';
TRUNCATE log;
ALTER TABLE log ADD must int NOT NULL, ALTER a SET DEFAULT 77, ADD s serial, ADD d int DEFAULT 1; ALTER TABLE log ALTER d DROP DEFAULT;
-- @tablet
INSERT INTO children VALUES (1, 'a'), (2, 'b'); INSERT INTO users VALUES (NULL);
INSERT INTO parents VALUES (7, 'z', 'too long', 'b', 1234.56), (8, 'z', 'ok', 'b', 1.26);
UPDATE log SET a = 5 WHERE id = 1; INSERT INTO log VALUES (3);
-- @sync
TABLE listed;
--> foreign_key | children_x_y_fkey | {"x": 1, "y": "a"} | tablet
--> foreign_key | children_x_y_fkey | {"x": 2, "y": "b"} | tablet
--> not_null | log_must_not_null | {"a": null, "d": 1, "s": 1, "id": 3, "must": null} | tablet
--> schema | NULL | {"m": "bee", "n": 1.26, "v": "ok", "x": 8, "y": "z"} | tablet
--> schema | NULL | {"m": "bee", "n": 1234.56, "v": "too long", "x": 7, "y": "z"} | tablet
--> unique | users_k_key | {"k": null} | depot
--> unique | users_k_key | {"k": null} | tablet
--> update_delete | NULL | {"a": 5, "id": 1} | tablet
SELECT * FROM parents ORDER BY x;
--> 5 | a | v | a | 1.0
--> 7 | z | NULL | bee | NULL
--> 8 | z | ok | bee | 1.3
SELECT count(*) FILTER (WHERE siding.dismiss(row_id)) FROM siding.conflicts;
--> 3
