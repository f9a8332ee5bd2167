# TALLY-9: a tablet drops the last copy of a photograph that is listed as lost

**Found by** trying a lead from [SPUR-5](SPUR-5-a-mate-that-looks-at-a-photograph-marks-its-author.md).

**How it showed.** A mate reads a photograph, and its author is destroyed before a keeper has the file. The mate is in the mode `rows`, so the head office cannot get it and lists it as lost. The mate then evicted its copy for room, or freed it when the row was deleted, although an undo needed it.

**Cause.** A copy that was fetched for a reader is in no custody, and nothing looked at the list of lost files.

**Fix.** Before it lets such a copy go, a node looks whether those bytes are listed, also under the new name that an undo has given them. If so it takes the file into custody.

We did not put every copy that came from a mate into custody. A crew that reads each other's photographs for a week could then evict none.

**Tests.** `--case TALLY-9`.

**What is left.** A reader that drops its copy before the loss is listed cannot know. No node had counted on that copy.
