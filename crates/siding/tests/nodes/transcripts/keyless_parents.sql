-- @depot
CREATE TABLE issues (id int PRIMARY KEY, region int NOT NULL);
CREATE TABLE pages (id bigint PRIMARY KEY, region int NOT NULL);
CREATE TABLE users (id int PRIMARY KEY);
CREATE TABLE hours (issue int, day date);
CREATE TABLE journals (id int PRIMARY KEY, kind text, owner text);
CREATE TABLE details (journal int REFERENCES journals);
CREATE VIEW here AS SELECT (SELECT string_agg(issue::text, ',' ORDER BY issue) FROM hours) h,
    (SELECT string_agg(id::text, ',' ORDER BY id) FROM journals) j, (SELECT string_agg(journal::text, ',' ORDER BY journal) FROM details) d;
SELECT siding.set_scope_column('issues', 'region'), siding.set_scope_column('pages', 'region');
INSERT INTO issues VALUES (1, 3), (2, 4);
INSERT INTO pages VALUES (1, 4), (2, 3);
INSERT INTO users VALUES (1);
SELECT siding.set_scope_parent('hours', 'issue');
--> ERROR 22023
SELECT siding.set_scope_parent('hours', 'issue', 'details');
--> ERROR 22023
SELECT siding.set_scope_parent('hours', 'issue', 'nowhere');
--> ERROR 42P01
SELECT siding.set_scope_parent('hours', 'day', 'issues');
--> ERROR 42804
SELECT siding.set_scope_parent('users', 'id', 'users');
--> ERROR 42P16
SELECT siding.set_scope_parent('hours', 'issue', 'issues');
SELECT siding.set_scope_parent('hours', 'issue', 'issues'::regclass);
SELECT count(*) FROM pg_constraint WHERE conrelid = 'hours'::regclass;
--> 0
INSERT INTO hours VALUES (1), (2);
INSERT INTO hours VALUES (9);
--> ERROR 23503

-- Parents of several tables, for rows that every node has.
INSERT INTO journals VALUES (1, 'Issue', '1'), (2, 'Page', '1'), (3, 'User', '1');
INSERT INTO details VALUES (1), (2), (3);
SELECT siding.set_scope_parent('details', 'journal');
-- @sync
SELECT siding.set_scope_parent('journals', 'owner', parent::regclass, type_column => 'kind', type_value => kind, freeze => true)
    FROM (VALUES ('users', 'User'), ('issues', 'Issue'), ('pages', 'Page')) v (parent, kind);
-- @tablet
INSERT INTO journals VALUES (4, 'Page', '2');
-- @sync
-- @sync
TABLE here;
--> 1 | 1,3,4 | 1,3
INSERT INTO journals VALUES (5, 'Page', '2'), (6, 'User', '1');
INSERT INTO details VALUES (5), (6);
INSERT INTO journals VALUES (7, 'Page', '1');
--> ERROR 23503
INSERT INTO journals VALUES (7, 'News', '1');
--> ERROR 23503
UPDATE journals SET kind = 'User' WHERE id = 1;
--> ERROR 42501
UPDATE journals SET kind = 'Issue', owner = '1' WHERE id = 4;
-- @sync
-- @tablet4
TABLE here;
--> 2 | 2,3,6 | 2,3,6

-- Children follow a parent, and stay when it is deleted.
-- @depot
UPDATE issues SET region = 4 WHERE id = 1;
DELETE FROM pages WHERE id = 2;
ALTER TABLE journals DROP kind;
--> ERROR 2BP01
SELECT siding.set_replication('users', 'local');
--> ERROR 42830
ALTER TABLE issues RENAME TO tickets;
ALTER TABLE tickets ALTER id TYPE bigint;
SELECT value FROM siding.rules WHERE object = 'hours';
--> issue, parent => 'public.tickets'
-- @sync
-- @tablet
TABLE here;
--> NULL | 3,5,6 | 3,5,6
-- @tablet4
-- @restart
INSERT INTO hours VALUES (1);
TABLE here;
--> 1,1,2 | 1,2,3,4,6 | 1,2,3,6
-- @depot
TABLE siding.conflicts;
--> nothing

-- The rule waits under the mode `depots`.
SELECT siding.set_replication('hours', 'depots');
SELECT siding.set_replication('hours', 'both');
-- @sync
-- @tablet
SELECT h FROM here;
--> NULL
-- @tablet4
SELECT h FROM here;
--> 1,1,2
