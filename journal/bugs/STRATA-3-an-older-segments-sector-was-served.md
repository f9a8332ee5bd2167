# STRATA-3: a sector with an older segment's bytes passed every check

**Found by** an independent model-run test of the store's segments.

**How it showed.** One sector of a segment was put back as the replaced segment had it. The depot answered with the overwritten value, and a new tablet got NULL.

**Cause.** A frame's checksum was salted with its offset alone, and a rewrite mostly keeps offsets.

**Fix.** The salt also has the file's number. Files from 1,000,000,000 on are salted so, and a folder of format 13 numbers new files from there. So no file needs a flag or a new name, and 0.7.0's are read as they are until the weekly rewrite replaces them.

**Tests.** `--case STRATA-3`, `a_group_of_an_earlier_segment_at_the_same_offset_is_noticed`, and a saved sample of each kind of file. The case found its sector as the one in which two versions of a file differ. All sectors differ now, so it leaves the checksums out of that comparison. It still fails on 0.7.0.

**Cost.** Folder format 13, and so an upgrade. One multiplication for each frame that is read.

**Not chosen.** A random salt would need a place that a salvage can read without the footer, and would make the list's bytes differ between two runs of one seed. Checksums of the groups in the index would cost a sixth more of its memory, and do nothing for a salvage that has lost the index. The footer's digest can be compared only after reading the whole file.

**What it does not catch.** A database that is made anew, by a restore or a repair, numbers its files from the start again. A lost write could then leave the bytes of the old database's file of the same number, if the file system gave it the very same block.
