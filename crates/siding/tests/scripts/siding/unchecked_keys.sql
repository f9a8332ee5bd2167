-- An orphan that is made while foreign keys are off is listed, as one that a merge made would be.
CREATE TABLE parent (id int PRIMARY KEY, region int);
> CREATE TABLE
CREATE TABLE child (id int REFERENCES parent);
> CREATE TABLE
CREATE TABLE follower (id int REFERENCES parent ON DELETE CASCADE);
> CREATE TABLE
SELECT siding.set_scope_column('parent', 'region'), siding.set_scope_parent('follower', 'id');
> set_scope_column void | set_scope_parent void
>  | 
INSERT INTO parent VALUES (1, 1), (2, 1);
> INSERT 0 2
INSERT INTO child VALUES (1);
> INSERT 0 1
INSERT INTO follower VALUES (2);
> INSERT 0 1
SET session_replication_role = replica;
> SET
INSERT INTO child VALUES (3);
> INSERT 0 1
DELETE FROM parent WHERE id = 1;
> DELETE 1
SELECT kind, row_data FROM siding.conflicts ORDER BY 2;
> kind text | row_data jsonb
> foreign_key | {"id": 1}
> foreign_key | {"id": 3}
-- A row cannot do without the parent that it takes its scope from.
INSERT INTO follower VALUES (3);
> ERROR 23503
DELETE FROM parent WHERE id = 2;
> ERROR 23503
SELECT * FROM siding.check();
> object text | row_id uuid | problem text
