SELECT $$rail:3,1A 'it''s' a\ b rail:1,2c$$::tsvector AS vector, '!a:*Ab & (b | c) <2> (d <-> e)'::tsquery AS query;
> vector tsvector | query tsquery
> 'a b' 'it''s' 'rail':1A,2C,3 | !'a':*AB & ( 'b' | 'c' ) <2> ( 'd' <-> 'e' )
SELECT 'a & & b'::tsquery;
> ERROR 42601
SELECT 'a:0'::tsvector;
> ERROR 42601
SELECT to_tsvector('The <b>cracked</b> fish-plates at km 12.5, -3 mm: see https://example.org/a?b=1, ops@example.org, v1.2.3 &amp; /tmp/S10.jpg');
> to_tsvector tsvector
> '-3':9 '/a?b=1,':14 '/tmp/s10.jpg':17 '12.5':8 'crack':2 'example.org':13 'example.org/a?b=1,':12 'fish':4 'fish-plat':3 'km':7 'mm':10 'ops@example.org':15 'plate':5 'see':11 'v1.2.3':16
SELECT to_tsvector('german', 'Die gebrochenen Schienen') AS de, to_tsvector('french', 'les voies anciennes') AS fr, to_tsvector('simple', 'The rails') AS simple;
> de tsvector | fr tsvector | simple tsvector
> 'gebroch':2 'schien':3 | 'ancien':3 'le':1 'voi':2 | 'rails':2 'the':1
SELECT to_tsvector('english', '{"a": "loose bolts", "b": [1, "rails"]}'::jsonb), jsonb_to_tsvector('{"depth": 12}', '"all"');
> to_tsvector tsvector | jsonb_to_tsvector tsvector
> 'bolt':2 'loos':1 'rail':4 | '12':3 'depth':1
SELECT to_tsvector('rail <!-- hidden --> bolt <!-- open');
> to_tsvector tsvector
> 'bolt':2 'open':3 'rail':1
SELECT to_tsvector('klingon', 'x');
> ERROR 42704
SELECT to_tsquery('cracks <-> in <-> the <-> rails:* & !a'), plainto_tsquery('the loose bolts'), phraseto_tsquery('ends of rails'), websearch_to_tsquery('"loose bolt" -weld or cracks');
> to_tsquery tsquery | plainto_tsquery tsquery | phraseto_tsquery tsquery | websearch_to_tsquery tsquery
> 'crack' <3> 'rail':* | 'loos' & 'bolt' | 'end' <2> 'rail' | 'loos' <-> 'bolt' & !'weld' | 'crack'
SELECT q, 'a:1 b:2A c:3 bb:5'::tsvector @@ q::tsquery AS matches FROM unnest('{a<->b,b<->a,a<2>c,a<->!b,!c<->c,a<->(c|b),b:B,c<2>b:*,!d}'::text[]) q;
> q text | matches bool
> a<->b | t
> b<->a | f
> a<2>c | t
> a<->!b | f
> !c<->c | t
> a<->(c|b) | t
> b:B | f
> c<2>b:* | t
> !d | t
SELECT setweight('a:1 b:2', 'B', '{b}') || 'a:1'::tsvector AS joined, strip('a:1'), ts_delete('a b'::tsvector, 'a'), ts_filter('a:1A b:2', '{a}'), numnode('a & !b');
> joined tsvector | strip tsvector | ts_delete tsvector | ts_filter tsvector | numnode int4
> 'a':1,3 'b':2B | 'a' | 'b' | 'a':1A | 4
SELECT * FROM unnest('a:1,2B c'::tsvector);
> lexeme text | positions _int2 | weights _text
> a | {1,2} | {D,B}
> c | NULL | NULL
SELECT ts_rank(v, q), ts_rank(v, q, 33), ts_rank_cd(v, q), ts_rank_cd('{1,1,1,1}', v, q, 6) FROM CAST('a:1,7A b:3,8 c:4' AS tsvector) v, unnest('{a&b,a|c,a<->b}'::tsquery[]) q;
> ts_rank float4 | ts_rank float4 | ts_rank_cd float4 | ts_rank_cd float4
> 0.6003874 | 0.18848397 | 0.27727273 | 0.08555555
> 0.36475626 | 0.12365798 | 1.2 | 0.13333334
> 0.6003874 | 0.18848397 | 0.18181819 | 0.2
SELECT ts_headline('On Monday the crew found a cracked rail near the <i>bridge</i>, and later that day another crack beside the long tunnel.', to_tsquery('crack'), options)
    FROM unnest(ARRAY['', 'MaxWords=5, MinWords=2, StartSel=[, StopSel=]', 'MaxFragments=2, MaxWords=5, MinWords=2', 'HighlightAll=true']) options;
> ts_headline text
> <b>cracked</b> rail near the  bridge , and later that day another <b>crack</b> beside the long tunnel
> [cracked] rail
> found a <b>cracked</b> rail near ... another <b>crack</b> beside the long
> On Monday the crew found a <b>cracked</b> rail near the <i>bridge</i>, and later that day another <b>crack</b> beside the long tunnel.
SET default_text_search_config = 'simple';
> SET
SELECT to_tsvector('the rails'), 'the rails' @@ 'rail' AS matches;
> to_tsvector tsvector | matches bool
> 'rails':2 'the':1 | f
RESET default_text_search_config;
> RESET

CREATE EXTENSION pg_trgm;
> CREATE EXTENSION
CREATE EXTENSION unaccent;
> CREATE EXTENSION
SELECT unaccent('Łódź, Straße, Ærø, é'), show_trgm('A rail'), similarity('sleeper', 'sleepers'), word_similarity('rail', 'two railways'), strict_word_similarity('rail', 'two railways');
> unaccent text | show_trgm _text | similarity float4 | word_similarity float4 | strict_word_similarity float4
> Lodz, Strasse, AEro, e | {"  a","  r"," a "," ra",ail,"il ",rai} | 0.7 | 0.8 | 0.4

-- Inverted indexes.
CREATE TABLE notes (id int PRIMARY KEY, note text, tags int[], data jsonb, words tsvector);
> CREATE TABLE
CREATE TRIGGER words BEFORE INSERT OR UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger(words, 'pg_catalog.english', note);
> CREATE TRIGGER
CREATE INDEX ON notes USING gin (words, tags, data);
> CREATE INDEX
INSERT INTO notes SELECT n, 'rails ' || md5(n::text) || ' w' || n % 50, ARRAY[n % 7, n % 11, NULL], jsonb_build_object('k' || n % 9, ARRAY[n % 13], 'o', '{}'::jsonb) FROM generate_series(1, 3000) n;
> INSERT 0 3000
INSERT INTO notes VALUES (0, NULL, '{}', '["k1"]');
> INSERT 0 1
CREATE VIEW found AS SELECT ARRAY[
    (SELECT sum(id) FROM notes WHERE words @@ 'rail & w7'), (SELECT sum(id) FROM notes WHERE 'w4:* & !w44 | c4ca:*' @@ words), (SELECT count(*) FROM notes WHERE words @@ '!rail'),
    (SELECT sum(id) FROM notes WHERE tags @> '{3,9}'), (SELECT count(*) FROM notes WHERE tags @> '{}'), (SELECT sum(id) FROM notes WHERE tags && '{10,NULL}' AND data ? 'k1'),
    (SELECT sum(id) FROM notes WHERE data @> '{"k2": [5.0]}' OR data ?& '{k3,o}'), (SELECT count(*) FROM notes WHERE data @> '{"o": {}}'), (SELECT count(*) FROM notes WHERE data ?| '{k1,x}'),
    (SELECT sum(id) FROM notes WHERE note ILIKE '%ABC%'), (SELECT sum(id) FROM notes WHERE note LIKE '%f_ w1'), (SELECT sum(id) FROM notes WHERE note % 'c4ca4238a0b923820dcc'),
    (SELECT sum(id) FROM notes WHERE 'c81e728d' <% note), (SELECT count(*) FROM generate_series(8, 10) n JOIN notes ON tags @> ARRAY[n])] AS sums;
> CREATE VIEW
-- A transaction sees its own index and its own writes.
BEGIN;
> BEGIN
CREATE INDEX ON notes USING gin (note gin_trgm_ops);
> CREATE INDEX
TABLE found;
> sums _int8
> {88920,909301,1,58266,3001,46345,538676,3000,335,29817,6955,1,2,817}
UPDATE notes SET note = 'xabcx w7 rail', tags = '{9,3}' WHERE id % 100 = 1;
> UPDATE 30
UPDATE notes SET note = 'gone', data = '"k1"' WHERE words @@ 'w7' AND id < 500;
> UPDATE 15
DELETE FROM notes WHERE id % 10 = 4;
> DELETE 300
TABLE found;
> sums _int8
> {129125,820560,16,96513,2701,40662,483314,2685,315,70140,2153,NULL,2,759}
COMMIT;
> COMMIT
TABLE found;
> sums _int8
> {129125,820560,16,96513,2701,40662,483314,2685,315,70140,2153,NULL,2,759}
SET pg_trgm.similarity_threshold = 0;
> SET
TABLE found;
> sums _int8
> {129125,820560,16,96513,2701,40662,483314,2685,315,70140,2153,4051800,2,759}
SELECT indexdef FROM pg_indexes WHERE tablename = 'notes' ORDER BY 1;
> indexdef text
> CREATE INDEX notes_note_idx ON public.notes USING gin (note gin_trgm_ops)
> CREATE INDEX notes_words_tags_data_idx ON public.notes USING gin (words, tags, data)
> CREATE UNIQUE INDEX notes_pkey ON public.notes USING btree (id)

-- Each of two serializable transactions adds what the other has searched for.
BEGIN ISOLATION LEVEL SERIALIZABLE;
> BEGIN
b: BEGIN ISOLATION LEVEL SERIALIZABLE;
> BEGIN
SELECT count(*) FROM notes WHERE words @@ 'north';
> count int8
> 0
b: SELECT count(*) FROM notes WHERE words @@ 'south';
> count int8
> 0
INSERT INTO notes VALUES (-1, 'south');
> INSERT 0 1
b: INSERT INTO notes VALUES (-2, 'north');
> INSERT 0 1
COMMIT;
> COMMIT
b: COMMIT;
> ERROR 40001
