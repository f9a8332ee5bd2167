-- In the text format, a backslash and a full stop are never data.
CREATE TABLE t (note text);
> CREATE TABLE
COPY t FROM STDIN;
< a\.b
> ERROR 22P04
COPY t FROM STDIN;
< a\\.b
< last\.
> COPY 2
SELECT * FROM t ORDER BY 1;
> note text
> a\.b
> last
