-- A run of inserts finds its own keys by its claims. Each of these has a row that no such claim would show, or a claim with no row.
CREATE TABLE t (id int PRIMARY KEY, code int);

INSERT INTO t VALUES (1, 1), (2, 2), (1, 3);

INSERT INTO t VALUES (1, 1), (2, 2);

INSERT INTO t VALUES (3, 3), (4, 4), (2, 5);

BEGIN;

SAVEPOINT a;

TRUNCATE t;

INSERT INTO t VALUES (1, 1), (5, 5);

ROLLBACK TO a;

INSERT INTO t VALUES (2, 6);

ROLLBACK TO a;

INSERT INTO t VALUES (5, 5), (6, 6);

UPDATE t SET id = 7 WHERE id = 6;

DELETE FROM t WHERE id = 1;

INSERT INTO t VALUES (6, 8), (1, 9);

SAVEPOINT b;

INSERT INTO t VALUES (7, 10);

ROLLBACK TO a;

INSERT INTO t VALUES (5, 5);

CREATE UNIQUE INDEX ON t (code);

INSERT INTO t VALUES (6, 5);

ROLLBACK TO a;

CREATE TABLE fresh (id int PRIMARY KEY);

INSERT INTO fresh VALUES (1), (2), (2) ON CONFLICT DO NOTHING;

INSERT INTO fresh VALUES (3), (1);

ROLLBACK;

SELECT * FROM t ORDER BY id;
