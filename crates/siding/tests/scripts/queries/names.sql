CREATE TABLE t (id int PRIMARY KEY, a int, b varchar(5));
> CREATE TABLE
CREATE TABLE u (id bigint, a int, c text);
> CREATE TABLE
INSERT INTO t VALUES (1, 10, 'x'), (2, 20, 'y'), (3, NULL, NULL);
> INSERT 0 3
INSERT INTO u VALUES (1, 10, 'one'), (2, 99, 'two'), (4, NULL, NULL);
> INSERT 0 3

-- Columns without an alias.
SELECT 1, t.a, a + 1, abs(a), a::text, 1::bigint, (SELECT max(a) FROM u), EXISTS (SELECT), ARRAY[1], ROW(1),
    CASE WHEN true THEN 1 END, CASE WHEN true THEN 1 ELSE a END, coalesce(a), nullif(a, 1), (ARRAY[a])[1], 'x', NULL,
    b COLLATE "C", (t).b, t FROM t WHERE id = 1;
> ?column? int4 | a int4 | ?column? int4 | abs int4 | a text | int8 int8 | max int4 | exists bool | array _int4 | row record | case int4 | a int4 | coalesce int4 | nullif int4 | array int4 | ?column? text | ?column? text | b varchar | b varchar | t user
> 1 | 10 | 11 | 10 | 10 | 1 | 99 | t | {1} | (1) | 1 | 1 | 10 | 10 | 10 | x | NULL | x | x | (1,10,x)
SELECT (SELECT * FROM (VALUES (1)) v (named)), int8(a), text(a), current_date IS NULL FROM t WHERE id = 1;
> named int4 | int8 int8 | text text | ?column? bool
> 1 | 10 | 10 | f
SELECT FROM t;
>
>
>
>
SELECT public.t.a, public.t.* FROM t WHERE public.t.id = 1;
> a int4 | id int4 | a int4 | b varchar
> 10 | 1 | 10 | x

-- USING and NATURAL merge columns.
SELECT * FROM t JOIN u USING (id) ORDER BY id;
> id int8 | a int4 | b varchar | a int4 | c text
> 1 | 10 | x | 10 | one
> 2 | 20 | y | 99 | two
SELECT * FROM t NATURAL LEFT JOIN u ORDER BY id;
> id int8 | a int4 | b varchar | c text
> 1 | 10 | x | one
> 2 | 20 | y | NULL
> 3 | NULL | NULL | NULL
SELECT * FROM t RIGHT JOIN u USING (a, id) ORDER BY id;
> a int4 | id int8 | b varchar | c text
> 10 | 1 | x | one
> 99 | 2 | NULL | two
> NULL | 4 | NULL | NULL
SELECT id, t.id, u.id FROM t FULL JOIN u USING (id) ORDER BY 1;
> id int8 | id int4 | id int8
> 1 | 1 | 1
> 2 | 2 | 2
> 3 | 3 | NULL
> 4 | NULL | 4
SELECT j.*, t.b FROM t JOIN u USING (id) AS j ORDER BY 1;
> id int8 | b varchar
> 1 | x
> 2 | y
SELECT j.k, j.c FROM (t JOIN u USING (id)) j (k) ORDER BY 1;
> k int8 | c text
> 1 | one
> 2 | two
SELECT id, count(*) FROM t FULL JOIN u USING (id) GROUP BY id ORDER BY id;
> id int8 | count int8
> 1 | 1
> 2 | 1
> 3 | 1
> 4 | 1
SELECT * FROM t JOIN u USING (id) JOIN t v USING (id, b) ORDER BY id;
> id int8 | b varchar | a int4 | a int4 | c text | a int4
> 1 | x | 10 | 10 | one | 10
> 2 | y | 20 | 99 | two | 20
SELECT * FROM t JOIN u USING (b);
> ERROR 42703
SELECT * FROM t JOIN u USING (id, id);
> ERROR 42701
SELECT * FROM (t CROSS JOIN u) JOIN t v USING (id);
> ERROR 42702
SELECT t.a FROM (t JOIN u USING (id)) j;
> ERROR 42P01

-- What is in sight.
SELECT a FROM t, u;
> ERROR 42702
SELECT missing FROM t;
> ERROR 42703
SELECT t.missing FROM t;
> ERROR 42703
SELECT v.a FROM t;
> ERROR 42P01
SELECT t.a FROM t v;
> ERROR 42P01
SELECT * FROM t, t;
> ERROR 42712
SELECT *;
> ERROR 42601
SELECT * FROM t v (a, b, c, d);
> ERROR 42P10
SELECT * FROM t, (SELECT t.a) s;
> ERROR 42P01
SELECT * FROM t, u JOIN t v ON t.id = v.id;
> ERROR 42P01
SELECT * FROM t RIGHT JOIN LATERAL (SELECT t.a) s ON true;
> ERROR 42P10
SELECT a + 1 AS z FROM t WHERE z > 1;
> ERROR 42703
SELECT (SELECT a FROM u WHERE u.id = t.id), (SELECT b FROM u WHERE u.id = t.id) FROM t ORDER BY id;
> a int4 | b varchar
> 10 | x
> 99 | y
> NULL | NULL
SELECT * FROM t LEFT JOIN LATERAL (SELECT t.a AS copy, 1 AS one) s ON t.id = 1 ORDER BY id;
> id int4 | a int4 | b varchar | copy int4 | one int4
> 1 | 10 | x | 10 | 1
> 2 | 20 | y | NULL | NULL
> 3 | NULL | NULL | NULL | NULL

-- ORDER BY prefers the result's names, and GROUP BY the input's.
SELECT -a AS a FROM t ORDER BY a;
> a int4
> -20
> -10
> NULL
SELECT -a AS a FROM t ORDER BY a + 0;
> a int4
> -10
> -20
> NULL
SELECT a / 100 AS a, count(*) FROM t GROUP BY a ORDER BY 1;
> a int4 | count int8
> 0 | 1
> 0 | 1
> NULL | 1
SELECT a / 100 AS z, count(*) FROM t GROUP BY z ORDER BY z;
> z int4 | count int8
> 0 | 2
> NULL | 1
SELECT a, id AS a FROM t ORDER BY a;
> ERROR 42702
SELECT a, a FROM t ORDER BY a;
> a int4 | a int4
> 10 | 10
> 20 | 20
> NULL | NULL
SELECT a FROM t ORDER BY 2;
> ERROR 42P10
SELECT a FROM t ORDER BY 'a';
> ERROR 42601
SELECT '{}'::json ORDER BY 1;
> ERROR 42883

-- Whole rows, which an outer join makes NULL rather than a row of NULLs.
SELECT u, u IS NULL, to_json(u), ROW(u.*, 1) FROM t LEFT JOIN u USING (id) ORDER BY id;
> u user | ?column? bool | to_json json | row record
> (1,10,one) | f | {"id":1,"a":10,"c":"one"} | (1,10,one,1)
> (2,99,two) | f | {"id":2,"a":99,"c":"two"} | (2,99,two,1)
> NULL | t | NULL | (,,,1)
SELECT s, row_to_json(s.*) FROM t LEFT JOIN (SELECT NULL::int AS n) s ON id = 1 ORDER BY id;
> s record | row_to_json json
> () | {"n":null}
> NULL | NULL
> NULL | NULL
SELECT count(u), count(u.*), json_agg(t ORDER BY id) FROM t LEFT JOIN u USING (id);
> count int8 | count int8 | json_agg json
> 2 | 2 | [{"id":1,"a":10,"b":"x"}, 
>  {"id":2,"a":20,"b":"y"}, 
>  {"id":3,"a":null,"b":null}]
SELECT (t).*, pg_typeof(t), tableoid::regclass FROM t WHERE t = ROW(1, 10, 'x')::t;
> id int4 | a int4 | b varchar | pg_typeof regtype | tableoid regclass
> 1 | 10 | x | t | t
SELECT (a).* FROM t;
> ERROR 42809

-- Functions in FROM.
SELECT * FROM generate_series(1, 2);
> generate_series int4
> 1
> 2
SELECT g, g.g FROM generate_series(1, 2) g;
> g int4 | g int4
> 1 | 1
> 2 | 2
SELECT * FROM unnest(ARRAY[1, 2], ARRAY['a']) WITH ORDINALITY;
> unnest int4 | unnest text | ordinality int8
> 1 | a | 1
> 2 | NULL | 2
SELECT * FROM ROWS FROM (generate_series(1, 3), json_each('{"a": 1}')) r (n);
> n int4 | key text | value json
> 1 | a | 1
> 2 | NULL | NULL
> 3 | NULL | NULL
SELECT e, e.value FROM jsonb_array_elements('[1, 2]') e;
> e jsonb | value jsonb
> 1 | 1
> 2 | 2
SELECT * FROM abs(-1), coalesce(1, 2), CAST(1 AS text);
> abs int4 | coalesce int4 | text text
> 1 | 1 | 1
SELECT * FROM jsonb_to_recordset('[{"a": 1, "b": "x"}]') AS r (a int, b text);
> a int4 | b text
> 1 | x
SELECT * FROM jsonb_to_record('{}');
> ERROR 42601
SELECT * FROM abs(1) AS r (a int);
> ERROR 42601
SELECT * FROM unnest(ARRAY(SELECT t FROM t)) ORDER BY id;
> id int4 | a int4 | b varchar
> 1 | 10 | x
> 2 | 20 | y
> 3 | NULL | NULL
SELECT id, g FROM t LEFT JOIN generate_series(2, id) g ON true ORDER BY 1, 2;
> id int4 | g int4
> 1 | NULL
> 2 | 2
> 3 | 2
> 3 | 3
