-- A BEFORE UPDATE trigger sees NULL in a generated column of NEW, whatever an earlier trigger put there.
CREATE TABLE t (a int, twice int GENERATED ALWAYS AS (2 * a) STORED);
> CREATE TABLE
CREATE TABLE seen (what text);
> CREATE TABLE
CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO seen VALUES (concat_ws(' ', TG_NAME, TG_OP, OLD, NEW));
    NEW.twice := 99;
    RETURN NEW;
END $$;
> CREATE FUNCTION
CREATE TRIGGER first BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION look();
> CREATE TRIGGER
CREATE TRIGGER second BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION look();
> CREATE TRIGGER
INSERT INTO t VALUES (1) RETURNING *;
> a int4 | twice int4
> 1 | 2
> INSERT 0 1
UPDATE t SET a = 5 RETURNING *;
> a int4 | twice int4
> 5 | 10
> UPDATE 1
SELECT * FROM seen ORDER BY 1;
> what text
> first INSERT (1,)
> first UPDATE (1,2) (5,)
> second INSERT (1,99)
> second UPDATE (1,2) (5,)
