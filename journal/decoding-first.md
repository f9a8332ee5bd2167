# A weak tablet decodes before it merges

**Problem.** On half a core, a merge's threads left the decoder too little to keep up with the link. When a merge ended, only one mate's week had arrived, so a tablet that was far behind still made 8 to 18 merges.
Each further merge of a crew's weeks costs about 2 s of the tablet's 40, since it looks up and rewrites the busy rows again.

**Answer.** Frames go first while they are starved, no merge begins while they take all the time, and a merge takes all that waits (`net/src/precedence.rs`).
