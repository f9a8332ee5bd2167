CREATE TYPE mood AS ENUM ('sad', 'fine');
CREATE TYPE pair AS (a int, b text);
CREATE DOMAIN positive AS int CHECK (VALUE > 0) DEFAULT 1;
CREATE TABLE parent (id serial PRIMARY KEY, region int NOT NULL, note text UNIQUE CHECK (length(note) < 99));
CREATE TABLE child (
    parent int REFERENCES parent, n numeric(9, 2), f float8, at timestamptz, span interval, j jsonb, list int[], b bytea,
    m mood, p pair, d positive, u uuid, r int4range, address inet, twice numeric GENERATED ALWAYS AS (n * 2) STORED
);
CREATE INDEX ON child (n DESC, at, span) INCLUDE (f);
CREATE INDEX ON child (j, list, m, p, r, address);
CREATE UNIQUE INDEX ON parent (lower(note)) WHERE region IN (1, 2);
CREATE VIEW joined AS SELECT note, n FROM parent JOIN child ON id = parent;
CREATE FUNCTION pass() RETURNS trigger AS $$ BEGIN RETURN NEW; END $$ LANGUAGE plpgsql;
CREATE TRIGGER pass BEFORE UPDATE ON child FOR EACH ROW EXECUTE FUNCTION pass();
COMMENT ON TABLE child IS 'one of everything';
SELECT siding.set_scope_column('parent', 'region');
SELECT siding.set_scope_parent('child', 'parent');
COMMIT;

INSERT INTO parent (region, note) SELECT n % 2, 'worn rail at joint ' || n FROM generate_series(1, 24) n;
INSERT INTO child
SELECT n, n * 1.25, n / 3.0, '2020-02-29 12:00Z', '1 mon 2 days 3 s', jsonb_build_object('a', ARRAY[n, NULL], 'b', 'x'),
    ARRAY[[n, 2], [3, NULL]], '\x00ff', 'fine', (n, 'x')::pair, n, md5(n::text)::uuid, int4range(n, 99), '10.0.0.1/8'
FROM generate_series(1, 12) n;
COMMIT;

UPDATE parent SET region = 2 WHERE id = 1;
DELETE FROM parent WHERE id = 24;
