-- What CALL passes for an OUT parameter only holds its place. A body in SQL numbers its inputs alone.
CREATE PROCEDURE twice (OUT result int, n int) LANGUAGE sql AS 'SELECT 2 * $1';
> CREATE PROCEDURE
CALL twice(100, 4);
> result int4
> 8
> CALL
CREATE PROCEDURE named (OUT result int, n int) LANGUAGE sql AS 'SELECT 2 * n';
> CREATE PROCEDURE
CALL named(NULL, 4);
> result int4
> 8
> CALL
CREATE PROCEDURE untouched (OUT a int, INOUT b int) LANGUAGE plpgsql AS 'BEGIN END';
> CREATE PROCEDURE
CALL untouched(1, 2);
> a int4 | b int4
> NULL | 2
> CALL
