# STORE-141: a salvage found a gap in a sound table

**How it showed.** In seed 5070127 of the crossed runs, a strict commit was not acknowledged after the faults had ended. Most of the fleet was waiting for places that a depot had given up in a salvage, although its files were sound.
The salvage also listed losses, and had lost no cell. The seed fails at c5757dc3 too.

**Cause.** A salvage reads a table file without its index, and knows a block of data by its shape. One of the filters and indexes that follow the data happened to read as changes. That left a gap over nearly all keys.

**Fix.** If the file's properties can be read, no block past the end of the data counts. Without them, such a block can still be misread.

**Wrong guesses.** The fix of STRICT-110 had nothing to do with it. Next, the run seemed to be at fault, since a real node releases what it gives up and this run does not. Releasing made the seed pass.
But a sound database should give up nothing, so that was taken out again, and the check is unchanged.

The test is `a_salvage_finds_no_gap_in_a_sound_table`.

**Cost**, by reasoning. One read of the file's properties in a salvage.
