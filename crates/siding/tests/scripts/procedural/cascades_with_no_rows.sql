-- A cascade fires the child's statement triggers even if it finds no rows.
CREATE TABLE parents (id int PRIMARY KEY);
> CREATE TABLE
CREATE TABLE children (parent int REFERENCES parents ON DELETE CASCADE);
> CREATE TABLE
CREATE TABLE log (name text);
> CREATE TABLE
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (tg_name); RETURN NULL; END $$;
> CREATE FUNCTION
CREATE TRIGGER early BEFORE DELETE ON children EXECUTE FUNCTION note();
> CREATE TRIGGER
CREATE TRIGGER late AFTER DELETE ON children EXECUTE FUNCTION note();
> CREATE TRIGGER
INSERT INTO parents VALUES (1), (2);
> INSERT 0 2
DELETE FROM parents;
> DELETE 2
SELECT * FROM log ORDER BY 1;
> name text
> early
> late
