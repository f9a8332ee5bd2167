-- A constraint trigger can wait for the commit, by when the books must balance.
CREATE TABLE ledger (amount int);
> CREATE TABLE
CREATE FUNCTION balanced() RETURNS trigger AS $$
BEGIN
    IF (SELECT sum(amount) FROM ledger) <> 0 THEN RAISE 'unbalanced by % at depth %', NEW.amount, pg_trigger_depth(); END IF;
    RETURN NULL;
END $$ LANGUAGE plpgsql;
> CREATE FUNCTION
CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON ledger INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION balanced();
> CREATE TRIGGER
INSERT INTO ledger VALUES (1);
> ERROR P0001 unbalanced by 1 at depth 1
BEGIN; INSERT INTO ledger VALUES (2); INSERT INTO ledger VALUES (-2); COMMIT;
> BEGIN
> INSERT 0 1
> INSERT 0 1
> COMMIT
BEGIN; INSERT INTO ledger VALUES (3); SET CONSTRAINTS balanced IMMEDIATE;
> BEGIN
> INSERT 0 1
> ERROR P0001 unbalanced by 3 at depth 1
ROLLBACK;
> ROLLBACK

-- One that fired inside a savepoint that was rolled back is due again.
BEGIN; INSERT INTO ledger VALUES (4); SAVEPOINT s; INSERT INTO ledger VALUES (-4); SET CONSTRAINTS ALL IMMEDIATE;
> BEGIN
> INSERT 0 1
> SAVEPOINT
> INSERT 0 1
> SET CONSTRAINTS
ROLLBACK TO s; COMMIT;
> ROLLBACK
> ERROR P0001 unbalanced by 4 at depth 1
TABLE ledger;
> amount int4
> 2
> -2

-- Transition tables.
CREATE FUNCTION report() RETURNS trigger AS $$
BEGIN
    RAISE NOTICE '% -> %', (SELECT max(amount) FROM before), (SELECT max(after.amount) FROM after);
    RETURN NULL;
END $$ LANGUAGE plpgsql;
> CREATE FUNCTION
CREATE TRIGGER report AFTER UPDATE ON ledger REFERENCING OLD TABLE before NEW TABLE after EXECUTE FUNCTION report();
> CREATE TRIGGER
UPDATE ledger SET amount = amount * 2;
> NOTICE 00000 2 -> 4
> UPDATE 2
UPDATE ledger SET amount = 0 WHERE false;
> NOTICE 00000 <NULL> -> <NULL>
> UPDATE 0
CREATE TRIGGER bad AFTER INSERT ON ledger REFERENCING OLD TABLE before EXECUTE FUNCTION report();
> ERROR 42P17

-- A BEFORE trigger may not write a row that its statement is about to write.
CREATE TABLE t (id int PRIMARY KEY, n int);
> CREATE TABLE
INSERT INTO t VALUES (1, 0), (2, 0);
> INSERT 0 2
CREATE FUNCTION meddle() RETURNS trigger AS $$
BEGIN
    IF pg_trigger_depth() = 1 THEN UPDATE t SET n = n + 1 WHERE id = 2; END IF;
    RETURN coalesce(NEW, OLD);
END $$ LANGUAGE plpgsql;
> CREATE FUNCTION
CREATE TRIGGER meddle BEFORE UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION meddle();
> CREATE TRIGGER
UPDATE t SET n = 5 WHERE id = 2;
> ERROR 27000
DELETE FROM t;
> ERROR 27000
UPDATE t SET n = 5 FROM generate_series(1, 2) WHERE id = 1;
> UPDATE 1
TABLE t ORDER BY id;
> id int4 | n int4
> 1 | 5
> 2 | 1
