# The transfer format

On a poor link the time of a resync is its bytes: 300,000 rows at one byte more each is half a second. The target was 28 bytes for each
changed row on the link, and an experiment on synthetic rows had given 18.9 before QUIC for changed cells, by column, under zstd.

The first half of this page is about the format of 0.3.0, which went column by column and is now only read. [The second](#item-by-item) is about today's.

## What was measured

The chunks that a tablet sent in `siding-lab return --table-scale 0.1` (329,441 items for 300,000 changed rows) were kept, decoded, and
encoded again in each way. Chunks have 32,768 items unless it says otherwise.

| way | bytes an item |
| --- | --- |
| row by row with whole keys and delta-coded times, zstd level 3 | 31.66 |
| the same bytes column by column, zstd level 3 for each column | 25.91 |
| **ours** | **12.76** |
| ours, with text only by letters | 14.88 |
| ours, without the dictionary form for numbers | 14.09 |
| ours, without taking numbers out of codes and JSON | 13.49 |
| ours, without differences from another column | 12.79 |

The first two are quick sketches, and a tuned version of either would do better: neither has a dictionary of row ids, for one.

| items in a chunk | 4 | 256 | 2,048 | 8,192 | 16,384 | 32,768 |
| --- | --- | --- | --- | --- | --- | --- |
| bytes an item | 86.2 | 34.1 | 18.6 | 14.6 | 13.5 | 12.8 |

One core of a busy machine encoded about 500,000 items a second and decoded about 700,000.

Where the bytes go, in chunks of up to 16,384 (13.7 in all): text 4.3; times 1.8; integers and foreign keys 1.7; row ids 1.1; other numbers
and enums about 1.1; which table and kind of change 0.7; which columns 0.7; parents 0.7; uuids 0.7; versions 0.3.

## Why an arithmetic coder of our own

Sixty tables, three kinds of change and ten columns make well over a thousand columns in a chunk, most of them short. zstd sends a table of
frequencies for each block and spends at least a bit on a symbol, so it must either pay for a table for each column or share one among
columns that have nothing in common. An adaptive coder sends no table. It is 200 lines, and zstd still does the text. The `pco` crate was
only reasoned about: it describes each column in tens of bytes, which is the same problem.

## Why chunks stand alone

Text costs most, and part of that is spelling the vocabulary again in each chunk. A dictionary that ran on from chunk to chunk would save
it, but chunks could then not be made in parallel, cached for a crew, or kept from a transfer that another peer finishes. Not tried.

Large chunks compress better, but one that is cut off is lost, and on a link that stays up for two seconds a large one would never arrive.
So a transfer's chunks grow: 2,048, 6,144, 24,576, then 32,768. At first that was all, and an end-to-end test that breaks a transfer of 60,000
rows failed now and then under load, probably because one chunk was two fifths of it. No chunk is now more than a quarter of its batch.
Since then a chunk that is cut off is [kept](resuming.md), unless another peer finishes the transfer.

Later we encoded another week's 336,000 items again, to see what was left to gain:

| items in a chunk | 27,000 | 55,000 | 110,000 | all |
| --- | --- | --- | --- | --- |
| bytes an item | 12.67 | 12.10 | 11.76 | 11.51 |
| the same with zstd at level 9 | 12.64 | 12.08 | 11.75 | 11.51 |

A chunk of 32,768 positions held about 27,000 items, since some were overwritten. The limit is now 65,536, which takes 4.5% off the bytes and
so 0.3 s off `return`. The next doubling would gain 0.2 s, and a break could then lose a third of the transfer. What remains is mostly the
data's own noise: free text, times and random keys.

## Wrong guesses

Coding a column as its difference from another was expected to remove the foreign key of each child, which repeats its parent's row id. It
saves 0.03 bytes here. It is kept for the pairs of times that this data set lacks and real schemas have, where a unit test shows it working.

A live commit is dear: four rows take about 345 bytes and their signed head about 110, since nothing is known from the commit before. A
model that lived as long as the connection would mend that. It matters only for a depot's traffic, and has not been built.

## Item by item

Steps made chunks smaller, and lost updates and parents' notes made items larger. `return --table-scale 0.1` had come to 17.2 bytes for each changed row, and the target was 13.
A column could see only its own group, so a key could not follow from a row of another table, nor a time from another column's. And each of a thousand columns was described anew in every chunk.

Items now go in order, through one walk that is written once for three coders: one surveys, one writes and one reads. The odds are learned on both sides. Whatever takes a search is decided by the sender and sent as a short plan,
so the reader does no more work than before.

Uploads were dumped from real nodes once, and coded again in a small harness, which checked that every item came back.

| data | what it is |
| --- | --- |
| Harrowgate | The tablet's week of `return --table-scale 0.1`: 365,113 items for 300,000 changed rows |
| pgbench | 32,000 TPC-B transactions of four clients: 59,353 items |
| Prefect | Eight tables with uuid keys throughout, filled by a Prefect server that ran small flows, and inserted in the order of their creation without their foreign keys: 10,062 items |
| packages | Nine fields of 32,000 entries of Debian's index of packages, which is nearly all text |

Bytes an item, before and after:

| items in a chunk | 4 | 2,048 | 8,192 | 32,768 | 65,536 |
| --- | --- | --- | --- | --- | --- |
| Harrowgate | 96.0, 77.2 | 19.81, 13.74 | 15.43, 11.56 | 13.20, 10.56 | 12.56, 10.29 |
| pgbench | 44.1, 38.8 | 5.46, 5.31 | 5.38, 5.28 | 5.37, 5.25 | 5.39, 5.25 |
| Prefect | 226.6, 196.7 | 32.36, 29.76 | 31.75, 29.02 | 31.59, 28.72 | |
| packages | 171.6, 160.3 | 60.48, 55.15 | 57.64, 52.33 | 55.96, 51.09 | |

So in long chunks the other schemas gain only 2 to 9%. zstd's level 6, in place of 3, is two fifths of Prefect's gain and all of the packages'. They have few tables and no scopes, so there was little to describe and no parent to follow. 12 of Prefect's 29 bytes are its uuids' random bits.

Microseconds an item, before and after, in chunks of 32,768. Each is the best of five on a machine with a load of 75, where repeats differ by a fifth. Decoding includes making the items.

| | Harrowgate | pgbench | Prefect | packages |
| --- | --- | --- | --- | --- |
| decode | 1.15, 1.40 | 0.55, 0.46 | 1.28, 1.19 | 3.67, 3.53 |
| encode | 2.10, 2.51 | 0.69, 0.73 | 3.37, 3.69 | 9.57, 10.66 |

Over all sizes and runs, decoding Harrowgate took 1.1 to 1.7 in either format. Encoding is 15 to 45% dearer, for the second walk.

On real nodes, `return --table-scale 0.1 --no-pinning` took 17.22 bytes for each changed row before, and after it 12.74, and 13.38 with a seed that nothing was tuned to. These are single runs.
Steps on a good link were made larger in between, so only the tables above say what the format gains by itself. Tables of the full size have dearer row ids, and fewer rows that are written twice.

### What each part gains

Bytes an item that Harrowgate takes more without that part alone:

| part | 2,048 | 32,768 |
| --- | --- | --- |
| Prose by words, and not zstd | 2.38 | 2.47 |
| Keys and foreign keys from row ids | 1.33 | 1.29 |
| Patterns | 0.47 | 0.50 |
| A parent's note as a row id, with its hash computed | 0.74 | 0.39 |
| A time from the last time of any column | 0.34 | 0.28 |
| The order of tables within a transaction | 0.13 | 0.13 |
| Parents among the rows that were just inserted | 0.05 | 0.08 |
| Letters after two, and not one | 0.13 | 0.04 |
| Equal bins beside distances from a centre | 0.03 | 0.03 |
| A delete's digests from its erasures | 0.11 | 0.02 |

Words cost Prefect 0.27, and the shared clock 0.12. Its times in one row are related in other ways.

What is left, at 32,768: words 2.73 and their spelling 0.57; times 1.41; row ids 1.11; numerics and enums 1.02; uuids 0.58; integers 0.54; parents and notes 0.51; patterns' numbers and strings' lengths 0.49; table and kind 0.54; which columns 0.38;
versions 0.28; edits 0.16; keys 0.08. At 2,048 the vocabulary takes 2.68 and the ids of tables and columns, which are hashes, 0.69. Only a model that outlives a chunk could save those, and steps must stand alone.

### What lost

- **Several streams of times** (9251bde2). Harrowgate's four sessions have clocks that drift apart, so the coder kept six and said which it meant. One clock was 0.005 bytes better, and 0.09 on Prefect. Saying which costs what it saves.
- **Ranks for the rows that are changed.** No gain: a row that is changed again mostly loses its earlier item.
- **Tuning.** Slower forgetting, other priors, samples of 1,024, finer bins and a letter's place in its word each moved it by under 0.03.
- **Guessing from a sample's counts whether ranks pay** chose them for uniform numbers. The sample is now played through as the coder would.
- **Mixing several models for each bit** was not tried. It would take several times the CPU, and most columns are within a few percent of the generator's noise.

Chunks of 0.3.0 are not converted at the upgrade, since one might not fit the new limits. Their first byte tells them apart.
