-- One row for each transaction and region that it touches.
CREATE TABLE marks (id bigserial PRIMARY KEY, small serial, made int NOT NULL, region int NOT NULL);
-- A fixed set of rows, which everyone overwrites.
CREATE TABLE cells (id int PRIMARY KEY, region int NOT NULL, a int DEFAULT 0, b int DEFAULT 0, mover int DEFAULT 0);
CREATE TABLE tags (made int PRIMARY KEY, cell int NOT NULL REFERENCES cells);
-- Rows that race for unique keys and for parents.
CREATE TABLE sites (made int PRIMARY KEY, region int NOT NULL, code int UNIQUE, note int DEFAULT 0);
CREATE TABLE visits (made int PRIMARY KEY, region int NOT NULL, site int REFERENCES sites);
-- Large transactions.
CREATE TABLE loads (made int NOT NULL, region int NOT NULL, number int NOT NULL, filling text);

CREATE INDEX ON cells (a);
CREATE INDEX ON cells (b, a);
CREATE INDEX ON visits (site);
CREATE INDEX ON loads (number);

SELECT siding.set_scope_column('marks', 'region');
SELECT siding.set_scope_column('cells', 'region');
SELECT siding.set_scope_parent('tags', 'cell');
SELECT siding.set_scope_column('sites', 'region');
SELECT siding.set_scope_column('visits', 'region');
SELECT siding.set_scope_column('loads', 'region');
