-- A cheaper condition guards a costly one also where PostgreSQL must simplify the whole to see it.
CREATE TABLE answers AS SELECT * FROM (VALUES (1, 'fine', 1), (2, '7', 0), (3, '-1', 0)) v (id, v, n);
> SELECT 3
SELECT id FROM answers WHERE v::int > 5 AND n = 0 OR false;
> id int4
> 2
SELECT id FROM answers WHERE 1 = 0 OR v::int > 5 AND n = 0;
> id int4
> 2
SELECT id FROM answers WHERE (v::int > 5 OR NULL) AND (n = 0 OR false);
> id int4
> 2
SELECT id FROM answers WHERE NOT (v::int <= 5 OR n <> 0);
> id int4
> 2
SELECT id FROM answers WHERE v::int > 5 AND n = 0 OR v::int < 0 AND n = 0 ORDER BY id;
> id int4
> 2
> 3
SELECT a.id FROM answers a JOIN answers b ON a.id = b.id AND (a.v::int > b.id AND b.n = 0 OR false);
> id int4
> 2
UPDATE answers SET id = 4 WHERE v::int > 5 AND n = 0 OR false;
> UPDATE 1
SELECT id FROM answers WHERE v::int > 5 AND n = 1 OR false;
> ERROR 22P02
SELECT id FROM answers WHERE v::int > 5 AND n = 0 OR id = 1;
> ERROR 22P02
SELECT id FROM answers WHERE NOT (v::int <= 5 AND n <> 0);
> ERROR 22P02
