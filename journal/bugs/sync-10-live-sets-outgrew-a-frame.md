# SYNC-10: death records outgrew a frame, and no new node could join

**How it showed.** After 13.5 million rows that had changed their scope were collected, every first copy failed with "a frame of more than 134217728 bytes".

**Cause.** All live sets of a batch went in its first frame, and death records only ever grow.

**Fix.** Beyond 16 MB they are cut into pieces, which go in frames of their own before the first rows. A live set counts only once it is whole.

**Tests.** `live_sets_that_take_many_frames_arrive_wherever_the_link_breaks`, with small frames. The case `first_copy_outgrows_its_frame` has the real size, and is run by hand.

**Cost.** The peers' protocol has changed: each piece of a live set has a flag.

**What is left.** The records are still sent one by one, 137 MB in that case, and take four times that in the receiver's memory. Those frames do not resume after a broken connection.
