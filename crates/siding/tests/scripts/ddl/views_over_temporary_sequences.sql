-- A view is temporary if it reads a temporary sequence, but not if it only names one in a string.
CREATE TEMPORARY SEQUENCE numbers;
> CREATE SEQUENCE
CREATE MATERIALIZED VIEW refused AS SELECT last_value FROM numbers;
> ERROR 0A000
BEGIN;
> BEGIN
CREATE VIEW public.calls AS SELECT nextval('numbers');
> CREATE VIEW
CREATE MATERIALIZED VIEW keeps AS SELECT nextval('numbers');
> SELECT 1
CREATE VIEW reads AS SELECT last_value, nextval('numbers') FROM numbers;
> NOTICE 00000
> CREATE VIEW
CREATE VIEW stacked AS TABLE reads;
> NOTICE 00000
> CREATE VIEW
SELECT relname, relpersistence FROM pg_class WHERE relname IN ('calls', 'keeps', 'reads', 'stacked') ORDER BY 1;
> relname name | relpersistence char
> calls | p
> keeps | p
> reads | t
> stacked | t
TABLE calls;
> nextval int8
> 2
SAVEPOINT before_drop;
> SAVEPOINT
DROP SEQUENCE numbers;
> ERROR 2BP01
ROLLBACK TO before_drop;
> ROLLBACK
DISCARD TEMP;
> DISCARD TEMP
COMMIT;
> COMMIT
SELECT count(*) FROM pg_class WHERE relname IN ('calls', 'keeps', 'reads', 'stacked');
> count int8
> 0
