CREATE TABLE n (id int, f float8, d numeric);
> CREATE TABLE
INSERT INTO n VALUES (0, '-inf', '-inf'), (1, 1, 1), (2, 'inf', 'inf'), (3, 'NaN', 'NaN'), (4, NULL, NULL);
> INSERT 0 5
SELECT id, array_agg(id) OVER (ORDER BY f RANGE BETWEEN 'inf' PRECEDING AND 'inf' FOLLOWING) FROM n;
> id int4 | array_agg _int4
> 0 | {0,1,2}
> 1 | {0,1,2}
> 2 | {0,1,2}
> 3 | {3}
> 4 | {4}
SELECT id, array_agg(id) OVER (ORDER BY f RANGE BETWEEN 'inf' PRECEDING AND 'inf' PRECEDING) FROM n;
> id int4 | array_agg _int4
> 0 | {0}
> 1 | {0}
> 2 | {0,1,2}
> 3 | {3}
> 4 | {4}
SELECT id, array_agg(id) OVER (ORDER BY d DESC RANGE BETWEEN 'inf' FOLLOWING AND 'inf' FOLLOWING) FROM n;
> id int4 | array_agg _int4
> 4 | {4}
> 3 | {3}
> 2 | {2,1,0}
> 1 | {0}
> 0 | {0}
SELECT count(*) OVER (ORDER BY d RANGE 'NaN' PRECEDING) FROM n;
> ERROR 22013

-- What comes before WITHIN GROUP is the same for the whole group.
SELECT rank(id) WITHIN GROUP (ORDER BY id) FROM n;
> ERROR 42803
SELECT percentile_disc(id / 10.0) WITHIN GROUP (ORDER BY id) FROM n;
> ERROR 42803
SELECT id % 2, rank(id % 2) WITHIN GROUP (ORDER BY id), rank(3) WITHIN GROUP (ORDER BY id) FROM n GROUP BY 1 ORDER BY 1;
> ?column? int4 | rank int8 | rank int8
> 0 | 1 | 3
> 1 | 1 | 2
SELECT DISTINCT ON (a) a, generate_series(1, 3) FROM (VALUES (2), (1), (2)) v (a) ORDER BY a;
> a int4 | generate_series int4
> 1 | 1
> 1 | 2
> 1 | 3
> 2 | 1
> 2 | 2
> 2 | 3
