-- A referential action reaches the children that its statement writes after the parent has changed.
CREATE TABLE parts (id int PRIMARY KEY, parent int REFERENCES parts ON UPDATE CASCADE ON DELETE SET NULL);
> CREATE TABLE
INSERT INTO parts VALUES (1, NULL);
> INSERT 0 1
INSERT INTO parts VALUES (1, NULL), (2, 1) ON CONFLICT (id) DO UPDATE SET id = 10;
> INSERT 0 2
TABLE parts ORDER BY id;
> id int4 | parent int4
> 2 | 10
> 10 | NULL
INSERT INTO parts VALUES (10, NULL), (10, NULL), (3, 10) ON CONFLICT (id) DO UPDATE SET id = 20;
> INSERT 0 3
TABLE parts ORDER BY id;
> id int4 | parent int4
> 2 | 20
> 3 | 20
> 10 | NULL
> 20 | NULL
INSERT INTO parts VALUES (20, NULL), (10, 20) ON CONFLICT (id) DO UPDATE SET id = parts.id + 1, parent = excluded.parent;
> INSERT 0 2
TABLE parts ORDER BY id;
> id int4 | parent int4
> 2 | 21
> 3 | 21
> 11 | 21
> 21 | NULL
WITH gone AS (DELETE FROM parts WHERE id = 21 RETURNING id) INSERT INTO parts SELECT 4, id FROM gone;
> INSERT 0 1
TABLE parts ORDER BY id;
> id int4 | parent int4
> 2 | NULL
> 3 | NULL
> 4 | NULL
> 11 | NULL
CREATE TABLE kits (a bigint, b text, PRIMARY KEY (b, a));
> CREATE TABLE
CREATE TABLE items (id int, b text, a int, FOREIGN KEY (b, a) REFERENCES kits ON UPDATE CASCADE ON DELETE CASCADE);
> CREATE TABLE
INSERT INTO kits VALUES (1, 'x'), (2, 'x'), (3, 'x');
> INSERT 0 3
WITH moved AS (UPDATE kits SET a = 5 WHERE a = 1 RETURNING b) INSERT INTO items SELECT 1, b, 1 FROM moved;
> INSERT 0 1
WITH gone AS (DELETE FROM kits WHERE a = 2 RETURNING *) INSERT INTO items SELECT 2, b, a FROM gone;
> INSERT 0 1
WITH moved AS (UPDATE kits SET a = 6 WHERE a = 3 RETURNING b) INSERT INTO items SELECT 3, b, 5 FROM moved;
> INSERT 0 1
TABLE items ORDER BY id;
> id int4 | b text | a int4
> 1 | x | 5
> 3 | x | 5
-- With a deferred check, a function can write the child.
CREATE TABLE notes (part int REFERENCES parts ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED);
> CREATE TABLE
CREATE FUNCTION note(part int) RETURNS int LANGUAGE sql AS 'INSERT INTO notes VALUES (part) RETURNING part';
> CREATE FUNCTION
UPDATE parts SET id = 40 WHERE id = 4 RETURNING note(4);
> note int4
> 4
> UPDATE 1
TABLE notes;
> part int4
> 40
