\dn public
\dn+ depot
\d
\dt
\dt depot.*
\di
\dv
\ds
\df
\df depot.*
\dT+
\dD depot.*
\d routes
\d+ routes
\d+ defects
\d+ depot.repairs
\d defects_recent
\d routes_lower_expr_idx
\d ticket_numbers
\d routes_id_seq
\d defects_id_seq
\d+ worst
\d+ depot.all_worst
\d+ depot.costs
\d depot.place
\d people
\dx hstore
\sf weight
\sf depot.visits
\sf depot.twice
\sv worst
\dp
\dd
\dx plpgsql
\l siding
\du siding
\dm depot.*
\dE
\dy
\dRp
\ddp

\copy (SELECT * FROM defects ORDER BY id) TO stdout WITH (FORMAT csv, HEADER)
\copy routes (code, name, opened) FROM stdin
WCM1	West\\Coast	\N
\.
\copy routes TO stdout
SELECT code, length FROM routes WHERE id = 1 \gdesc
SELECT count(*) AS routes FROM routes \gset
\echo :routes
\set FETCH_COUNT 1
SELECT id, code FROM routes ORDER BY id;
