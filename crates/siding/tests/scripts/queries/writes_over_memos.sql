-- A loop remembers its inner rows after 16 runs. A write above it must not change the slots that the loop reads.
CREATE TABLE jobs (id int PRIMARY KEY, depot int, state text);
> CREATE TABLE
CREATE TABLE rules (id int PRIMARY KEY, depot int, from_state text, to_state text);
> CREATE TABLE
CREATE INDEX ON rules (depot);
> CREATE INDEX
CREATE TABLE approvals (job int, rule int, PRIMARY KEY (job, rule));
> CREATE TABLE
INSERT INTO jobs SELECT i, 1, 'open' FROM generate_series(1, 100) i;
> INSERT 0 100
INSERT INTO rules SELECT i, i / 3, 'open', 'planned' FROM generate_series(0, 29999) i;
> INSERT 0 30000
INSERT INTO approvals SELECT i, 100 + j FROM generate_series(1, 3000) i, generate_series(1, 20) j;
> INSERT 0 60000
INSERT INTO approvals SELECT i, 3 + (i + 1) % 3 FROM generate_series(1, 100) i;
> INSERT 0 100
-- A view's CHECK OPTION reads the new row, as RETURNING does.
CREATE VIEW live AS SELECT * FROM jobs WHERE state <> 'gone' WITH CHECK OPTION;
> CREATE VIEW
UPDATE live j SET state = r.to_state FROM rules r, approvals a
WHERE r.depot = j.depot AND r.from_state = j.state AND a.job = j.id AND a.rule = r.id;
> UPDATE 100
UPDATE jobs SET state = 'open';
> UPDATE 100
-- So does a row that changed while the statement waited for it.
b: BEGIN;
> BEGIN
b: UPDATE jobs SET state = 'closed' WHERE id = 17;
> UPDATE 1
a& UPDATE jobs j SET state = r.to_state FROM rules r, approvals a
WHERE r.depot = j.depot AND r.from_state = j.state AND a.job = j.id AND a.rule = r.id;
b: COMMIT;
> COMMIT
a: wait;
> UPDATE 99
SELECT state, count(*) FROM jobs GROUP BY 1 ORDER BY 1;
> state text | count int8
> closed | 1
> planned | 99
