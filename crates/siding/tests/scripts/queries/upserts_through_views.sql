-- Needs PostgreSQL 15.20: 15.18 lets these upserts through.
-- An upsert through a view may not update a row that the view hides.
CREATE TABLE b(a int PRIMARY KEY, b text, c int DEFAULT 5);
> CREATE TABLE
INSERT INTO b VALUES (1, 'hid', -1), (2, 'x', 3);
> INSERT 0 2
CREATE VIEW v AS SELECT a, b, c FROM b WHERE c > 0;
> CREATE VIEW
CREATE VIEW vc AS SELECT b AS bb, a AS aa, c + 1 AS c1 FROM b WHERE c > 0 WITH CHECK OPTION;
> CREATE VIEW
CREATE VIEW vn AS SELECT a, b FROM b WHERE c > 0;
> CREATE VIEW
INSERT INTO v VALUES (1, 'n', 7) ON CONFLICT (a) DO UPDATE SET b = excluded.b RETURNING *;
> ERROR 55000
INSERT INTO v VALUES (1, 'n', 7) ON CONFLICT (a) DO UPDATE SET c = excluded.c WHERE v.c > 100 RETURNING *;
> ERROR 55000
INSERT INTO v VALUES (1, 'n', 7) ON CONFLICT (a) DO NOTHING RETURNING *;
> a int4 | b text | c int4
> INSERT 0 0
INSERT INTO vc VALUES ('q', 1) ON CONFLICT (aa) DO UPDATE SET bb = excluded.bb RETURNING *;
> ERROR 55000
INSERT INTO vc VALUES ('q', 2) ON CONFLICT (aa) DO UPDATE SET bb = excluded.bb||excluded.c1||vc.c1||excluded::text RETURNING *;
> bb text | aa int4 | c1 int4
> q64(q,2,6) | 2 | 4
> INSERT 0 1
INSERT INTO vn VALUES (1, 'z') ON CONFLICT (a) DO UPDATE SET b = excluded::text RETURNING *;
> ERROR 55000
CREATE VIEW vd AS SELECT * FROM b WHERE c > 0 WITH CHECK OPTION;
> CREATE VIEW
INSERT INTO vd VALUES (1, 'n', 7) ON CONFLICT (a) DO UPDATE SET c = excluded.c RETURNING *;
> ERROR 55000
SELECT * FROM b ORDER BY a;
> a int4 | b text | c int4
> 1 | hid | -1
> 2 | q64(q,2,6) | 3
INSERT INTO v VALUES (1, 'n', 7) ON CONFLICT (a) DO UPDATE SET b = excluded.b WHERE false;
> ERROR 55000
INSERT INTO v VALUES (1, 'n', 7) ON CONFLICT (a) DO UPDATE SET c = 1 WHERE 1/(v.c + 1)=1;
> ERROR 55000
CREATE VIEW vv AS SELECT * FROM v;
> CREATE VIEW
CREATE VIEW v3 AS SELECT * FROM vv WHERE b <> 'x';
> CREATE VIEW
INSERT INTO vv VALUES (1, 'n', 7) ON CONFLICT (a) DO UPDATE SET c = 1 ;
> ERROR 55000
INSERT INTO v3 VALUES (1, 'n', 7) ON CONFLICT (a) DO UPDATE SET c = 1 ;
> ERROR 55000
INSERT INTO b VALUES (9, null, 1);
> INSERT 0 1
INSERT INTO v3 VALUES (9, 'n', 7) ON CONFLICT (a) DO UPDATE SET c = 1 ;
> ERROR 55000
