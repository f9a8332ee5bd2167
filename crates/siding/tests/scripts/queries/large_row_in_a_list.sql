-- A large row is looked for in a long list field by field, like a small one.
CREATE TABLE t (a int, b numeric, c varchar(5));
> CREATE TABLE
INSERT INTO t VALUES (1, 2, 'x'), (2, 2, NULL), (NULL, 2, 'x'), (NULL, 7, 'y'), (5000, 2, 'x'), (3, 2.5, 'x'), (-1, 0, 'x');
> INSERT 0 7
CREATE FUNCTION test(negated text, rest text) RETURNS text LANGUAGE sql AS $$
    SELECT format('(a, CASE %s ELSE 5 / b END, c) %s IN (%s%s)',
        (SELECT string_agg(format('WHEN b = %s THEN b', i), ' ') FROM generate_series(1, 50) i), negated,
        (SELECT string_agg(format('(%s, 2, ''x'')', i), ', ') FROM generate_series(1, 120) i), rest)
$$;
> CREATE FUNCTION
CREATE FUNCTION answers(test text) RETURNS TABLE (id int, answer bool) LANGUAGE plpgsql AS $$
BEGIN
    RETURN QUERY EXECUTE format('SELECT a, %s FROM t', test);
END $$;
> CREATE FUNCTION
SELECT * FROM answers(test('', ''));
> id int4 | answer bool
> 1 | t
> 2 | NULL
> NULL | NULL
> NULL | f
> 5000 | f
> 3 | t
> -1 | f
SELECT * FROM answers(test('NOT', ', (5000, NULL, ''x''), (2::bigint, 2.0, ''z'')'));
> id int4 | answer bool
> 1 | f
> 2 | NULL
> NULL | NULL
> NULL | t
> 5000 | NULL
> 3 | f
> -1 | t
DO $$ BEGIN EXECUTE format('CREATE TABLE u (a int, b numeric, c varchar(5), CHECK (%s))', test('', '')); END $$;
> DO
INSERT INTO u VALUES (1, 2, 'x'), (2, 2, NULL);
> INSERT 0 2
INSERT INTO u VALUES (2, 3, NULL);
> ERROR 23514
