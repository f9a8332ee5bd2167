-- A loop over a query that locks rows reads ahead, except in a block that has its transaction to itself.
CREATE TABLE t (id int PRIMARY KEY, n int);
> CREATE TABLE
INSERT INTO t SELECT i, 0 FROM generate_series(1, 200) i;
> INSERT 0 200
CREATE PROCEDURE pairs(INOUT rounds int DEFAULT 0) LANGUAGE plpgsql AS $$
DECLARE r record;
BEGIN
    FOR r IN SELECT * FROM t ORDER BY id FOR UPDATE LOOP
        rounds := rounds + 1;
        UPDATE t SET n = n + 1 WHERE id = r.id + 1;
    END LOOP;
END $$;
> CREATE PROCEDURE
CALL pairs();
> rounds int4
> 100
> CALL
BEGIN;
> BEGIN
CALL pairs();
> rounds int4
> 196
> CALL
COMMIT;
> COMMIT
DO $$
DECLARE r record;
BEGIN
    FOR r IN SELECT 1 / (5 - id) FROM t ORDER BY id FOR UPDATE LOOP EXIT; END LOOP;
EXCEPTION WHEN no_data_found THEN NULL;
END $$;
> DO
