-- In READ COMMITTED, FOR KEY SHARE gives a newer version of a row only if its key has changed.
CREATE TABLE defects (id int PRIMARY KEY, body text);
> CREATE TABLE
INSERT INTO defects SELECT i, 'old' FROM generate_series(1, 4) i;
> INSERT 0 4
BEGIN;
> BEGIN
DECLARE c CURSOR FOR SELECT * FROM defects WHERE body = 'old' ORDER BY id FOR KEY SHARE;
> DECLARE CURSOR
b: UPDATE defects SET body = 'new' WHERE id = 1;
> UPDATE 1
b: UPDATE defects SET id = 22 WHERE id = 2;
> UPDATE 1
b: DELETE FROM defects WHERE id = 3;
> DELETE 1
FETCH ALL FROM c;
> id int4 | body text
> 1 | old
> 22 | old
> 4 | old
> FETCH 3
COMMIT;
> COMMIT
-- Or if its writer had locked the key.
b: BEGIN;
> BEGIN
b: SELECT id FROM defects WHERE id = 4 FOR UPDATE;
> id int4
> 4
b: UPDATE defects SET body = 'new' WHERE id = 4;
> UPDATE 1
a& SELECT * FROM defects WHERE id = 4 FOR KEY SHARE;
b: COMMIT;
> COMMIT
a: wait;
> id int4 | body text
> 4 | new
-- A statement that meets such a row twice gives the new version both times.
b: BEGIN;
> BEGIN
b: SELECT id FROM defects WHERE id = 4 FOR UPDATE;
> id int4
> 4
b: UPDATE defects SET body = 'newer' WHERE id = 4;
> UPDATE 1
a& SELECT * FROM defects, generate_series(1, 2) n WHERE id = 4 ORDER BY n FOR KEY SHARE OF defects;
b: COMMIT;
> COMMIT
a: wait;
> id int4 | body text | n int4
> 4 | newer | 1
> 4 | newer | 2
b: BEGIN;
> BEGIN
b: UPDATE defects SET body = 'newest' WHERE id = 4;
> UPDATE 1
a& SELECT * FROM (SELECT * FROM defects WHERE id = 4 FOR UPDATE) d FOR KEY SHARE;
b: COMMIT;
> COMMIT
a: wait;
> id int4 | body text
> 4 | newest
