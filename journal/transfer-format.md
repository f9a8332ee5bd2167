# The transfer format

On a poor link the time of a resync is its bytes: 300,000 rows at one byte more each is half a second. The target was 28 bytes for each
changed row on the link, and an experiment on synthetic rows had given 18.9 before QUIC for changed cells, by column, under zstd.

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
