-- @depot
CREATE TABLE boards (id int PRIMARY KEY, region int, n int NOT NULL DEFAULT 0);
CREATE TABLE posts (id int PRIMARY KEY, board int REFERENCES boards, note text);
CREATE TABLE likes (post int NOT NULL REFERENCES posts);
CREATE VIEW here AS SELECT (SELECT string_agg(id::text, ',' ORDER BY id) FROM boards) b,
    (SELECT string_agg(id::text, ',' ORDER BY id) FROM posts) p, (SELECT string_agg(post::text, ',' ORDER BY post) FROM likes) l;
INSERT INTO boards VALUES (1, NULL), (3, 3), (4, 4);
INSERT INTO posts VALUES (0, NULL), (1, 1), (3, 3), (4, 4);
INSERT INTO likes SELECT id FROM posts;
SELECT siding.set_merge('boards', 'n', 'sum');
-- @sync
SELECT siding.set_scope_column('boards', 'region', nulls => 'nowhere');
--> ERROR 22023
SELECT siding.set_scope_column('boards', 'region', freeze => true);
--> ERROR 23502
SELECT siding.set_scope_column('boards', 'region', nulls => 'everywhere', freeze => true),
    siding.set_scope_parent('posts', 'board', nulls => 'everywhere', freeze => true), siding.set_scope_parent('likes', 'post', freeze => true);

-- Rows with no scope are never closed.
UPDATE posts SET note = 'open' WHERE id < 2;
UPDATE posts SET note = 'closed' WHERE id = 3;
--> ERROR 55000
INSERT INTO posts VALUES (9, 3);
--> ERROR 55000
-- @tablet
INSERT INTO posts VALUES (2, 1);
-- @sync
-- @sync
TABLE here;
--> 1,3 | 0,1,2,3 | 0,1,3
INSERT INTO boards VALUES (5, NULL);
INSERT INTO posts VALUES (5, 5);
UPDATE posts SET board = 5 WHERE id = 2;
UPDATE boards SET region = 3 WHERE id = 1;
--> ERROR 42501
UPDATE boards SET region = NULL WHERE id = 3;
--> ERROR 42501
UPDATE posts SET board = 1 WHERE id = 3;
--> ERROR 42501
UPDATE posts SET board = 3 WHERE id = 0;
--> ERROR 42501

-- To NULL.
-- @depot
UPDATE boards SET region = NULL WHERE id = 3;
-- @sync
-- @tablet4
TABLE here;
--> 1,3,4,5 | 0,1,2,3,4,5 | 0,1,3,4

-- From NULL, while a tablet of another scope goes on writing.
UPDATE boards SET n = n + 2 WHERE id = 1;
UPDATE posts SET note = 'late' WHERE id = 1;
INSERT INTO posts VALUES (6, 1);
INSERT INTO likes VALUES (6);
-- @depot
UPDATE boards SET region = 3, n = n + 1 WHERE id IN (1, 3);
INSERT INTO likes VALUES (1);
--> ERROR 55000
INSERT INTO likes VALUES (5);
-- @sync
-- @sync
-- @sync
-- @tablet4
TABLE here;
--> 4,5 | 0,2,4,5 | 0,4,5
-- @tablet
TABLE here;
--> 1,3,5 | 0,1,2,3,5,6 | 0,1,3,5,6
SELECT n, note FROM boards JOIN posts USING (id) WHERE id = 1;
--> 3 | late
-- @depot
UPDATE posts SET board = 5 WHERE id = 4;
-- @sync
-- @tablet
SELECT p, l FROM here;
--> 0,1,2,3,4,5,6 | 0,1,3,4,5,6
-- @depot
TABLE siding.conflicts;
--> nothing
SELECT object, value FROM siding.rules WHERE rule <> 'merge';
--> boards | region, nulls => 'everywhere'
--> posts | board, nulls => 'everywhere'
--> likes | post
