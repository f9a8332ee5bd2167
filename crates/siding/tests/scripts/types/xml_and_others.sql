CREATE TABLE t (x xml, p point, m macaddr8, c money);
> CREATE TABLE
INSERT INTO t VALUES ('<?xml version="1.0" encoding="UTF-8"?><a k="1&amp;">x<b/></a>', '1, 2e3', '0800.2b01.0203', '-$1,234.565'), ('text <b/> <c/>', point(0.1, 0), '08-00-2b-01-02-03-04-05', 7);
> INSERT 0 2
SELECT x, x::text, p, p <-> '(3,4)' AS far, m, c, c::numeric AS number, c::text AS words, c * 2 AS twice, c / 3 AS third FROM t ORDER BY m;
> x xml | x text | p point | far float8 | m macaddr8 | c money | number numeric | words text | twice money | third money
> text <b/> <c/> | text <b/> <c/> | (0.1,0) | 4.94064773081425 | 08:00:2b:01:02:03:04:05 | $7.00 | 7.00 | $7.00 | $14.00 | $2.33
> <a k="1&amp;">x<b/></a> | <?xml version="1.0" encoding="UTF-8"?><a k="1&amp;">x<b/></a> | (1,2000) | 1996.0010020037569 | 08:00:2b:ff:fe:01:02:03 | -$1,234.57 | -1234.57 | -$1,234.57 | -$2,469.14 | -$411.52
SELECT to_jsonb(t) FROM t ORDER BY c;
> to_jsonb jsonb
> {"c": "-$1,234.57", "m": "08:00:2b:ff:fe:01:02:03", "p": "(1,2000)", "x": "<a k=\"1&amp;\">x<b/></a>"}
> {"c": "$7.00", "m": "08:00:2b:01:02:03:04:05", "p": "(0.1,0)", "x": "text <b/> <c/>"}
SELECT sum(c), min(c), max(c), array_agg(p ORDER BY c) FROM t;
> sum money | min money | max money | array_agg _point
> -$1,227.57 | -$1,234.57 | $7.00 | {"(1,2000)","(0.1,0)"}
SELECT 0.05::money, 123::money, 1234567::money, '(1.5)'::money;
> money money | money money | money money | money money
> $0.05 | $123.00 | $1,234,567.00 | -$1.50
SELECT m::macaddr FROM t WHERE m = '08:00:2b:ff:fe:01:02:03';
> m macaddr
> 08:00:2b:01:02:03
SELECT m::macaddr FROM t WHERE c = '7';
> ERROR 22003
SELECT '<a>'::xml;
> ERROR 2200N
SELECT '(1,2'::point;
> ERROR 22P02
SELECT '1x'::money;
> ERROR 22P02
SELECT DISTINCT x FROM t;
> ERROR 42883
SELECT p FROM t ORDER BY p;
> ERROR 42883
SELECT xpath('/a/@k', d), xpath('/a/b', d), xpath('//b/text()', d), xpath('count(//b)', d), xpath('a/c', d), xpath_exists('/b', d), xpath('string(/a)', d)
FROM CAST('<a k="1&amp;"><b>x &lt; y</b><b z="2"></b><c/></a>' AS xml) d;
> xpath _xml | xpath _xml | xpath _xml | xpath _xml | xpath _xml | xpath_exists bool | xpath _xml
> {1&amp;} | {"<b>x &lt; y</b>","<b z=\"2\"/>"} | {"x &lt; y"} | {2} | {<c/>} | f | {"x &lt; y"}
SELECT xpath('((/n:a)[1]/n:b)[1]', d, '{{n,urn:x}}'), xpath('//o:c', d, '{{o,urn:y}}'), xpath('//b', d)
FROM CAST('<a xmlns="urn:x" xmlns:p="urn:y" xmlns:q="urn:z"><b i="1">t</b><p:c/></a>' AS xml) d;
> xpath _xml | xpath _xml | xpath _xml
> {"<b xmlns=\"urn:x\" i=\"1\">t</b>"} | {"<p:c xmlns:p=\"urn:y\"/>"} | {}
SELECT xpath('/a', '<a/><a/>');
> ERROR 2200M
CREATE EXTENSION tablefunc;
> CREATE EXTENSION
CREATE TABLE s (crew text, year int, km numeric);
> CREATE TABLE
INSERT INTO s VALUES ('a', 1, 1.5), ('a', 2, 2), ('b', 2, 3);
> INSERT 0 3
SELECT * FROM public.crosstab('SELECT * FROM s ORDER BY 1, 2') c(crew text, one numeric, two numeric);
> crew text | one numeric | two numeric
> a | 1.5 | 2
> b | 3 | NULL
SELECT * FROM crosstab('SELECT crew, upper(crew), year, km FROM s ORDER BY 1', 'VALUES (1), (2)') c(crew text, big text, one numeric(5,2), two int);
> crew text | big text | one numeric | two int4
> a | A | 1.50 | 2
> b | B | NULL | 3
