# A small edit of a large value

A value of over 32 kB is a file that is named by its hash. Changing one key of a large `jsonb` made a new file, and all of it crossed every link.

| option | |
| --- | --- |
| Merge documents key by key | It changes what a `jsonb` column means, and does nothing for `text`. |
| The holder compresses against the old value | A depot has usually freed that, and each tablet may have another. |
| Cut values at boundaries that follow their content | Slices have their proofs between their blocks, which would spoil a piece in sixteen. It also needs state between reads. |
| **The reader sends sums of its old value's blocks, as rsync does** | Chosen (`sync/src/blobs/similar.rs`). The holder keeps nothing, and the slice is verified as any is. |

Only the last was built. The reader knows how much the value has grown, so it offers the blocks at the same offsets and at the same distances from the end. One edit then spoils one block, wherever the proofs lie.

Bytes on the streams of large values, both ways, for 140,000 bytes of noise in the simulation:

| edit | bytes |
| --- | --- |
| 10 bytes replaced | 5,912 |
| 33 inserted at the front | 7,024 |
| 20,000 removed | 5,504 |
| 20,000 appended | 25,116 |
| three edits that each change the length | 14,817 |
| all replaced | 144,961, of which the sums are about 2,100 |

On real nodes, one key of a `jsonb` of 4,000 hashes took 87,982 bytes before and 8,259 after (`one_key_of_a_large_document_costs_little_of_it`).

Half of a small edit's bytes are proofs, since reads begin at 16 kB.

It does nothing for values under 32 kB, which are in their rows, nor for attachments. Old values are kept in memory until their batch is applied, up to 32 MB in all, and further ones are fetched whole.
A peer gets sums only of a value that it may read.
