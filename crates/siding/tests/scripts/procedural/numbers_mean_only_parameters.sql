-- `$n` means a parameter, wherever its name would do, and never another variable.
CREATE FUNCTION stray(a int) RETURNS int LANGUAGE plpgsql AS 'DECLARE x int := 5; BEGIN RETURN $3; END';
> CREATE FUNCTION
SELECT stray(1);
> ERROR 42P02
DO 'BEGIN PERFORM $1; END';
> ERROR 42P02
CREATE PROCEDURE increase(INOUT a int) LANGUAGE plpgsql AS 'BEGIN $1 := $1 + 1; END';
> CREATE PROCEDURE
CREATE FUNCTION increased(int, OUT b int) LANGUAGE plpgsql AS 'BEGIN CALL increase($1); b := $1; b := $2 + 1; END';
> CREATE FUNCTION
CREATE FUNCTION added(int, b int) RETURNS int LANGUAGE sql AS 'SELECT $1 + $2 + b';
> CREATE FUNCTION
SELECT increased(1), added(1, 2);
> increased int4 | added int4
> 3 | 5
CREATE FUNCTION digits("$2" int, b int) RETURNS int LANGUAGE sql AS 'SELECT "$2" * 10 + $2';
> CREATE FUNCTION
SELECT digits(1, 2);
> digits int4
> 12
