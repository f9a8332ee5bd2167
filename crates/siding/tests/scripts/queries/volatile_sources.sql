-- A volatile function in FROM is called once, unless it reads the rows before it.
CREATE SEQUENCE s;
> CREATE SEQUENCE
CREATE TABLE b(a int PRIMARY KEY);
> CREATE TABLE
INSERT INTO b VALUES (1), (2);
> INSERT 0 2
CREATE FUNCTION f() RETURNS SETOF bigint LANGUAGE sql AS 'SELECT nextval(''s'') FROM generate_series(1, 2)';
> CREATE FUNCTION
SELECT * FROM ROWS FROM (nextval('s'), generate_series(1, 2)), (VALUES (1), (2)) v(x) ORDER BY 1, 2, 3;
> nextval int8 | generate_series int4 | x int4
> 1 | 1 | 1
> 1 | 1 | 2
> NULL | 2 | 1
> NULL | 2 | 2
SELECT * FROM b, nextval('s') ORDER BY a;
> a int4 | nextval int8
> 1 | 2
> 2 | 2
SELECT * FROM b LEFT JOIN f() ON f > a ORDER BY a, f;
> a int4 | f int8
> 1 | 3
> 1 | 4
> 2 | 3
> 2 | 4
SELECT a, (SELECT max(f) + a FROM f()) FROM b ORDER BY a;
> a int4 | ?column? int8
> 1 | 7
> 2 | 8
SELECT a, (SELECT count(*) FROM f() WHERE f > a) FROM b ORDER BY a;
> a int4 | count int8
> 1 | 2
> 2 | 2
SELECT * FROM b, LATERAL (SELECT f + a FROM f()) q ORDER BY 1, 4;
> ERROR 42P10
SELECT * FROM b, LATERAL (SELECT f FROM f() WHERE f > a LIMIT 1) q ORDER BY 1, 4;
> ERROR 42P10
SELECT * FROM b, (SELECT nextval('s')) q ORDER BY 1;
> a int4 | nextval int8
> 1 | 9
> 2 | 9
SELECT * FROM b, generate_series(nextval('s'), 40) ORDER BY 1, 4 LIMIT 3;
> ERROR 42P10
SELECT * FROM b, generate_series(a, a + nextval('s')*0) ORDER BY 1, 4;
> ERROR 42P10
SELECT a FROM b WHERE EXISTS (SELECT FROM f() WHERE f > a) ORDER BY 1;
> a int4
> 1
> 2
SELECT nextval('s');
> nextval int8
> 12
SELECT a, r.* FROM b, ROWS FROM (f(), generate_series(1, a)) r ORDER BY 1, 2;
> a int4 | f int8 | generate_series int4
> 1 | 13 | 1
> 1 | 14 | NULL
> 2 | 13 | 1
> 2 | 14 | 2
