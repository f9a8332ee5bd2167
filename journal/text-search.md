# Text search and inverted indexes

**Problem.** Schemas with a `tsvector` did not import, and a `gin` index was an ordered one that served none of its operators. Lexemes and index entries
are derived in merges, so every node must find the same ones.

## Values

A `tsvector` is its canonical text, as a `jsonpath` is, so cells, sync, dumps and listings needed no new form. The price is a parse for each match: without an index,
`@@` over 300,000 short rows took 555 ms against PostgreSQL's 44 (one run, the first after loading). A binary form is the thing to try. They also sort otherwise than in PostgreSQL.

PostgreSQL's parser is a table of states that backtracks. Ours has a function for each shape of token. With `rust-stemmers`, `to_tsvector` was compared with
PostgreSQL 15 under `C.utf8` on 71,000 messages from Debian's translations: 20,000 in English, and 3,000 in each of 17 other languages.

| | messages that differed at first | now | why |
| --- | --- | --- | --- |
| Russian | 162 | 0 | The crate has an older algorithm, which keeps `ё` apart from `е`. |
| Arabic | 17 | 8 | A zero-width non-joiner was a letter. Those of the rest that we looked at have a number that we do not split off. |
| Finnish, French | 10, 1 | 10, 1 | Other stems, of words such as `kill-a` and `hupdë`. |

## The index

| option | verdict |
| --- | --- |
| A list of rows under each term, as GIN has | Each merged row would rewrite shared lists. Only reasoned about. |
| An ordinary entry for each term and row | Built. Merges, `siding.check()`, a transaction's own writes and serializable reads all treat it as any other. |

Rows are always tested, so a term of an array or a `jsonb` is a hash of 8 bytes. A scalar's term includes its path even under `jsonb_ops`, where PostgreSQL has keys and values apart.

There are no statistics of terms. Reading every list of an AND would cost as much as the commonest. So lists are read up to a limit that grows fourfold, until one ends.
The planner takes every probe to find 0.5% of the rows, which is wrong for a common word under `ORDER BY ... LIMIT`.

Milliseconds on 300,000 generated rows, on a busy machine. Each query's figures are the range of three runs, and the others are of one:

| | no index | with it | PostgreSQL 15 | to build | PostgreSQL 15 |
| --- | --- | --- | --- | --- | --- |
| `@@` of a word in every row and one in 60 | 555 | 1.0 to 2.3 | 1.0 to 1.9 | 1,727 | 3,013 |
| `@>` of two such members | 91 | 0.6 to 1.3 | 2.4 to 2.5 | 1,603 | 566 |
| `LIKE '%c4ca42%'` | 34 | 0.3 to 1.1 | 0.4 to 0.5 | 3,432 | 3,340 |

`unaccent` was first stable, as in PostgreSQL. That refused the usual immutable wrapper in an index, since a function's body is written out there. Its rules are compiled in, so it is now immutable.
