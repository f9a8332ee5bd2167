-- A sequence has nothing of an earlier one of its name that was rolled back.
BEGIN;
> BEGIN
CREATE SEQUENCE s;
> CREATE SEQUENCE
SELECT nextval('s'), nextval('s');
> nextval int8 | nextval int8
> 1 | 2
ROLLBACK;
> ROLLBACK
CREATE SEQUENCE s;
> CREATE SEQUENCE
SELECT currval('s');
> ERROR 55000
SELECT lastval();
> ERROR 55000
SELECT nextval('s');
> nextval int8
> 1
