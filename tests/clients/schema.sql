-- A little of everything that a schema can hold, for the clients to describe and for pg_dump to carry.

CREATE SCHEMA extras;
CREATE EXTENSION citext SCHEMA extras;
CREATE EXTENSION hstore SCHEMA extras;
CREATE SCHEMA depot;
COMMENT ON SCHEMA depot IS 'What stays at the depot';
CREATE TYPE severity AS ENUM ('low', 'medium', 'high');
CREATE DOMAIN depot.metres AS numeric(9, 2) NOT NULL DEFAULT 0 CHECK (VALUE >= 0);
CREATE DOMAIN depot.code AS varchar(8) COLLATE "C";
CREATE TYPE depot.place AS (route depot.code, along depot.metres);
CREATE SEQUENCE ticket_numbers AS integer START 100 INCREMENT 5 MAXVALUE 10000 CYCLE;

CREATE TABLE routes (
    id serial PRIMARY KEY,
    code varchar(8) NOT NULL UNIQUE,
    obsolete integer,
    name text COLLATE "C" DEFAULT 'unnamed',
    length depot.metres,
    kind varchar(10) DEFAULT 'main' CHECK (kind IN ('main', 'branch')),
    opened date DEFAULT CURRENT_DATE,
    "Odd ""Name""" boolean DEFAULT false
);
ALTER TABLE routes DROP COLUMN obsolete;
COMMENT ON TABLE routes IS 'Lines of track';
COMMENT ON COLUMN routes.code IS 'As in the ''sectional appendix''';

CREATE TABLE defects (
    id bigint GENERATED ALWAYS AS IDENTITY (START WITH 10) PRIMARY KEY,
    route_id integer NOT NULL REFERENCES routes ON DELETE CASCADE,
    ticket integer DEFAULT nextval('ticket_numbers'),
    severity severity NOT NULL DEFAULT 'low',
    depth numeric(5, 1) CONSTRAINT plausible CHECK (depth > 0 AND depth BETWEEN 0.1 AND 500 OR depth IS NULL),
    depth_cm numeric GENERATED ALWAYS AS (depth / 10) STORED,
    score smallint DEFAULT -1,
    tags text[] DEFAULT '{}',
    details jsonb,
    photo bytea,
    reference uuid,
    source inet,
    took interval hour to minute,
    found_at timestamptz(3) DEFAULT CURRENT_TIMESTAMP,
    changed_at timestamp DEFAULT now(),
    note char(4)
);
CREATE INDEX defects_recent ON defects (route_id, found_at DESC NULLS LAST) INCLUDE (depth);
CREATE UNIQUE INDEX defects_open ON defects (ticket) WHERE severity <> 'low';
CREATE INDEX ON routes (lower(name), (id + 1));
CREATE INDEX routes_pattern ON routes (code varchar_pattern_ops);
COMMENT ON INDEX defects_recent IS 'For the map';
COMMENT ON CONSTRAINT plausible ON defects IS 'Millimetres';

CREATE TABLE depot.repairs (
    defect_id bigint,
    visit integer,
    cost double precision DEFAULT 1.5,
    previous integer,
    place depot.place,
    PRIMARY KEY (defect_id, visit),
    UNIQUE NULLS NOT DISTINCT (defect_id, previous) DEFERRABLE,
    FOREIGN KEY (defect_id) REFERENCES defects ON UPDATE RESTRICT DEFERRABLE INITIALLY DEFERRED,
    FOREIGN KEY (defect_id, previous) REFERENCES depot.repairs ON DELETE SET NULL (previous)
) WITH (fillfactor = 70);

CREATE TABLE people (
    email extras.citext PRIMARY KEY DEFAULT 'nobody',
    skills extras.hstore DEFAULT extras.hstore('walking', NULL)
);
INSERT INTO people VALUES ('Ann@example.com', 'welding => "yes, \"gas\"", driving => NULL');

CREATE FUNCTION weight(level severity, factor integer DEFAULT 2) RETURNS integer LANGUAGE sql IMMUTABLE STRICT
    AS $$ SELECT factor * CASE level WHEN 'high' THEN 3 ELSE 1 END $$;
CREATE FUNCTION depot.visits(bigint) RETURNS TABLE (visit integer, cost double precision) LANGUAGE sql STABLE
    AS 'SELECT visit, cost FROM depot.repairs WHERE defect_id = $1';
CREATE PROCEDURE depot.twice(INOUT n integer) LANGUAGE plpgsql AS $$ BEGIN n := n * 2; END $$;
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.changed_at := '2020-01-01';
    RETURN NEW;
END $$;
CREATE TRIGGER stamp BEFORE UPDATE OF depth ON defects FOR EACH ROW WHEN (OLD.depth IS DISTINCT FROM NEW.depth)
    EXECUTE FUNCTION stamp('first', 'second');

CREATE VIEW worst AS
    SELECT code, max(weight(severity, 1)) AS weight, count(*) FROM routes r JOIN defects d ON d.route_id = r.id
    WHERE depth IS NOT NULL GROUP BY code;
CREATE VIEW depot.all_worst AS SELECT * FROM worst;

INSERT INTO routes (code, name, length, opened) VALUES ('ECM1', E'East\tCoast', 632.5, '1850-08-07'), ('é', NULL, 0, NULL);
INSERT INTO defects (route_id, severity, depth, tags, details, photo, reference, source, took, found_at, changed_at, note)
VALUES (1, 'high', 12.5, '{rail,"two words",NULL}', '{"a": [1, null]}', '\x00ff5c', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11',
        '10.0.0.1/8', '1:30', '2024-03-31 01:30:00.123+01', '2024-01-01 12:00', 'ab'),
       (2, 'low', NULL, DEFAULT, NULL, NULL, NULL, NULL, NULL, '2000-01-01 00:00+00', NULL, NULL);
INSERT INTO depot.repairs VALUES (10, 1, 0.1, NULL, NULL), (10, 2, 1e100, 1, ROW('ECM1', 2.5));

CREATE MATERIALIZED VIEW depot.costs AS SELECT defect_id, sum(cost) AS total FROM depot.repairs GROUP BY defect_id;
CREATE UNIQUE INDEX ON depot.costs (defect_id);
