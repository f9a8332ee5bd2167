-- A cursor's query runs once, also if the cursor is held or goes back over more rows than it keeps in memory.
CREATE SEQUENCE s;
> CREATE SEQUENCE
BEGIN;
> BEGIN
DECLARE c CURSOR WITH HOLD FOR SELECT nextval('s'), ROW(i, 'x'), ARRAY[i / 2.0] FROM generate_series(1, 20000) i ORDER BY 1;
> DECLARE CURSOR
MOVE 15000 IN c;
> MOVE 15000
FETCH 1 FROM c;
> nextval int8 | row record | array _numeric
> 15001 | (15001,x) | {7500.5000000000000000}
> FETCH 1
COMMIT;
> COMMIT
FETCH 1 FROM c;
> nextval int8 | row record | array _numeric
> 15002 | (15002,x) | {7501.0000000000000000}
> FETCH 1
SELECT currval('s');
> currval int8
> 20000
BEGIN;
> BEGIN
DECLARE d CURSOR FOR SELECT i, ROW(i, 'x'), ARRAY[i / 2.0] FROM generate_series(1, 20000) i;
> DECLARE CURSOR
MOVE ALL IN d;
> MOVE 20000
FETCH BACKWARD 1 FROM d;
> i int4 | row record | array _numeric
> 20000 | (20000,x) | {10000.0000000000000000}
> FETCH 1
FETCH ABSOLUTE 7 FROM d;
> i int4 | row record | array _numeric
> 7 | (7,x) | {3.5000000000000000}
> FETCH 1
FETCH ABSOLUTE 12345 FROM d;
> i int4 | row record | array _numeric
> 12345 | (12345,x) | {6172.5000000000000000}
> FETCH 1
COMMIT;
> COMMIT
