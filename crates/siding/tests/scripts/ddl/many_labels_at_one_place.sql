-- Any number of labels fit at one place of an enum, in whatever order they are added.
CREATE TYPE cause AS ENUM ('a', 'm', 'z');
> CREATE TYPE
CREATE TABLE causes (cause cause PRIMARY KEY, rank int);
> CREATE TABLE
INSERT INTO causes VALUES ('a'), ('m'), ('z');
> INSERT 0 3
DO $$
DECLARE
    last text := 'm';
BEGIN
    FOR i IN 1..60 LOOP
        EXECUTE format('ALTER TYPE cause ADD VALUE %L BEFORE %L', 'y' || i, 'z');
        EXECUTE format('ALTER TYPE cause ADD VALUE %L AFTER %L', 'b' || i, 'a');
    END LOOP;
    FOR i IN 1..80 LOOP
        EXECUTE format('ALTER TYPE cause ADD VALUE %L %s %L', 'm' || i, (ARRAY['BEFORE', 'AFTER', 'AFTER'])[1 + i % 3], last);
        last := 'm' || i;
    END LOOP;
END $$;
> DO
INSERT INTO causes SELECT unnest(enum_range(NULL::cause)) ON CONFLICT DO NOTHING;
> INSERT 0 200
SELECT md5(enum_range(NULL::cause)::text), count(*) FROM causes;
> md5 text | count int8
> 4e758b69da1946b4d97b9e3f76421e3b | 203
SELECT md5(array_agg(cause ORDER BY cause)::text) FROM causes;
> md5 text
> 4e758b69da1946b4d97b9e3f76421e3b
SELECT md5(array_agg(cause)::text) FROM (SELECT cause FROM causes ORDER BY cause LIMIT 300) s;
> md5 text
> 4e758b69da1946b4d97b9e3f76421e3b
SELECT md5(array_agg(enumlabel ORDER BY enumsortorder)::text), count(DISTINCT enumsortorder) FROM pg_enum WHERE enumtypid = 'cause'::regtype;
> md5 text | count int8
> 4e758b69da1946b4d97b9e3f76421e3b | 203
SELECT cause::text FROM causes WHERE cause BETWEEN 'y57' AND 'z' ORDER BY causes.cause DESC;
> cause text
> z
> y60
> y59
> y58
> y57
SELECT cause::text FROM causes WHERE cause < 'b57' ORDER BY causes.cause;
> cause text
> a
> b60
> b59
> b58
