CREATE TABLE t (x xml, p point, m macaddr8, c money);
INSERT INTO t VALUES ('<?xml version="1.0" encoding="UTF-8"?><a k="1&amp;">x<b/></a>', '1, 2e3', '0800.2b01.0203', '-$1,234.565'), ('text <b/> <c/>', point(0.1, 0), '08-00-2b-01-02-03-04-05', 7);
SELECT x, x::text, p, p <-> '(3,4)' AS far, m, c, c::numeric AS number, c::text AS words, c * 2 AS twice, c / 3 AS third FROM t ORDER BY m;
SELECT to_jsonb(t) FROM t ORDER BY c;
SELECT sum(c), min(c), max(c), array_agg(p ORDER BY c) FROM t;
SELECT 0.05::money, 123::money, 1234567::money, '(1.5)'::money;
SELECT m::macaddr FROM t WHERE m = '08:00:2b:ff:fe:01:02:03';
SELECT m::macaddr FROM t WHERE c = '7';
SELECT '<a>'::xml;
SELECT '(1,2'::point;
SELECT '1x'::money;
SELECT DISTINCT x FROM t;
SELECT p FROM t ORDER BY p;
SELECT xpath('/a/@k', d), xpath('/a/b', d), xpath('//b/text()', d), xpath('count(//b)', d), xpath('a/c', d), xpath_exists('/b', d), xpath('string(/a)', d)
FROM CAST('<a k="1&amp;"><b>x &lt; y</b><b z="2"></b><c/></a>' AS xml) d;
SELECT xpath('(/n:a/n:b)[1]', d, '{{n,urn:x}}'), xpath('//o:c', d, '{{o,urn:y}}'), xpath('//b', d)
FROM CAST('<a xmlns="urn:x" xmlns:p="urn:y" xmlns:q="urn:z"><b i="1">t</b><p:c/></a>' AS xml) d;
SELECT xpath('/a', '<a/><a/>');
CREATE EXTENSION tablefunc;
CREATE TABLE s (crew text, year int, km numeric);
INSERT INTO s VALUES ('a', 1, 1.5), ('a', 2, 2), ('b', 2, 3);
SELECT * FROM crosstab('SELECT * FROM s ORDER BY 1, 2') c(crew text, one numeric, two numeric);
SELECT * FROM crosstab('SELECT crew, upper(crew), year, km FROM s ORDER BY 1', 'VALUES (1), (2)') c(crew text, big text, one numeric(5,2), two int);
