-- Nothing is rounded to fit a function's result, and a domain over a composite type is checked wherever one is made.
CREATE TYPE pair AS (low int, high int);
> CREATE TYPE
CREATE DOMAIN span AS pair CHECK ((VALUE).low < (VALUE).high);
> CREATE DOMAIN
CREATE FUNCTION rounded() RETURNS pair LANGUAGE plpgsql AS $$ BEGIN RETURN ROW(1, 2.5); END $$;
> CREATE FUNCTION
SELECT rounded();
> ERROR 42804
DO $$ DECLARE s span; BEGIN SELECT 2, 1 INTO s; END $$;
> ERROR 23514
DO $$ DECLARE s span := ROW(1, 2); BEGIN s.low := 5; END $$;
> ERROR 23514
CREATE FUNCTION fine() RETURNS span LANGUAGE plpgsql AS $$ BEGIN RETURN ROW(1, 2); END $$;
> CREATE FUNCTION
SELECT fine(), to_json(fine());
> fine user | to_json json
> (1,2) | {"low":1,"high":2}
SELECT to_number('0012.5', '99.99'), to_number('12345', '999V99') > 0;
> to_number numeric | ?column? bool
> 12 | t
