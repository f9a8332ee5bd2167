-- A postponed error is raised also where its value is compared with itself, or counts the rows of a window.
CREATE TABLE answers AS SELECT 'fine' AS value;
> SELECT 1
CREATE VIEW numbers AS SELECT value::int AS number FROM answers;
> CREATE VIEW
SELECT (WITH n AS MATERIALIZED (SELECT number IS DISTINCT FROM number) TABLE n) FROM numbers;
> ERROR 22P02
SELECT (WITH n AS MATERIALIZED (SELECT lag(1, number) OVER ()) TABLE n) FROM numbers;
> ERROR 22P02
SELECT (WITH n AS MATERIALIZED (SELECT nth_value(1, number) OVER ()) TABLE n) FROM numbers;
> ERROR 22P02
SELECT (WITH n AS MATERIALIZED (SELECT ntile(number) OVER ()) TABLE n) FROM numbers;
> ERROR 22P02
