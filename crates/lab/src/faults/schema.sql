-- One row for each transaction and region that it touches.
CREATE TABLE marks (id bigserial PRIMARY KEY, small serial, made int NOT NULL, region int NOT NULL);
-- The marks of the rows that have no scope.
CREATE TABLE notices (made int PRIMARY KEY);
-- A fixed set of rows, which everyone overwrites.
CREATE TABLE cells (id int PRIMARY KEY, region int NOT NULL, a int DEFAULT 0, b int DEFAULT 0, mover int DEFAULT 0, replaced int[]);
CREATE TABLE tags (made int PRIMARY KEY, cell int NOT NULL REFERENCES cells);
-- Rows that race for unique keys and for parents.
CREATE TABLE sites (made int PRIMARY KEY, region int NOT NULL, code int UNIQUE, note int DEFAULT 0);
CREATE TABLE visits (made int PRIMARY KEY, region int NOT NULL, site int REFERENCES sites);
-- Large transactions.
CREATE TABLE loads (made int NOT NULL, region int NOT NULL, number int NOT NULL, filling text);
-- A node's share of these numbers is soon used up, so that it has to borrow.
CREATE TABLE tickets (number smallserial UNIQUE, region int NOT NULL);
-- So is its share of these, which are divided as those of a `serial` are. They are stored nowhere.
CREATE SEQUENCE vouchers AS int INCREMENT 4096;
-- Transactions of two rows, one of which is lost on purpose.
CREATE TABLE halves (region int NOT NULL, other int NOT NULL);
-- What a tablet inserts while it is held back for such a half.
CREATE TABLE unrelated (region int NOT NULL);
-- One row, whose version is forged.
CREATE TABLE forged (n bigint);
INSERT INTO forged VALUES (0);
-- Its last two columns keep changing their type.
CREATE TABLE gauges (region int NOT NULL, number int, steps bigint DEFAULT 0, level bigint);
-- Each row has an attachment or an ordinary large value.
CREATE TABLE photos (made int PRIMARY KEY, region int NOT NULL, content int NOT NULL, seen int, jpeg bytea, scan bytea);

CREATE INDEX ON gauges (level);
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
SELECT siding.set_scope_column('tickets', 'region');
SELECT siding.set_scope_column('halves', 'region');
SELECT siding.set_scope_column('unrelated', 'region');
SELECT siding.set_scope_column('gauges', 'region');
SELECT siding.set_scope_column('photos', 'region');
SELECT siding.set_attachment('photos', 'jpeg');
SELECT siding.set_priority('sites', 'urgent', 'code % 4 = 0');
