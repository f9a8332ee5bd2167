-- A condition does not fail on a row that a cheaper one leaves out, whichever is written first.
CREATE TABLE answers AS SELECT * FROM (VALUES (1, 'number', '5', 1), (2, 'text', 'x', 0), (3, 'number', '7', 2)) v (id, kind, value, n);
> SELECT 3
CREATE VIEW numbers AS SELECT id, kind, value::int AS number FROM answers;
> CREATE VIEW
SELECT id FROM numbers WHERE number > 5 AND kind = 'number';
> id int4
> 3
SELECT id FROM answers WHERE 10 / n > 5 AND n <> 0;
> id int4
> 1
SELECT id FROM numbers WHERE number > 5 AND kind = 'text';
> ERROR 22P02
SELECT id FROM answers WHERE 10 / n > 5 AND n + 0 <> 0;
> ERROR 22012
