# BRINK-3 (open): a bulk move or drop does not fit on a tablet with the recommended disk

**Found by** an independent model-run test of sizes.

**How it shows.** A tablet has 300,000 rows in 21 MB, on a disk of 84. The depot moves them to another region, or drops their table. The merge fills the disk, and the tablet receives nothing more.

**Cause.** The first guess was the merge's passing needs: its staged batch, its sorted runs and its new files lie on the disk at once. We sampled a larger disk twenty times a second, in one run each:

| MB | before | staged | sorted runs | peak | afterwards |
| --- | --- | --- | --- | --- | --- |
| move | 20 | 18 | 41 to 57 | 131 | 73 |
| drop | 20 | 13 | 25 to 52 | 174, and 241 in the rewrite that follows | 156 |

So it is the result that does not fit, and no saving of scratch files would help. A row that has moved away leaves a grave with a [signed link](../moves.md), and the tables grew by 170 bytes for each, where the whole row had taken 70.
The drop sends each row that no backup has [to its scope again](../escrow.md), under a scattered id that packs badly, beside the erased original.

**Not tried.** One signature for all the rows of a move, and escrow in rows that hold many. Each changes what is stored and sent, and 0.7.0 must go on reading both.

**Tests.** `--case BRINK-3`, which are expected to fail.
