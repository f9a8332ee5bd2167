# KNOWN-2: a broken upload kept deleted photographs for weeks

**How it showed.** Two mates returned together and one dropped out. The depot freed no file that it had at that moment.

**Cause.** The relay of the broken upload was kept until its transfer was whole, only so that it was not begun again. It owned a snapshot.

**Fix.** Only the id of an abandoned relay is kept. Senders drop abandoned relays from their queues, and a relay whose transfer comes to be held
back is dropped too.

**Test.** The case `broken_upload_keeps_deleted_photos_for_weeks`.

**Cost.** None.

## A second cause

**How it showed.** The case failed now and then, and every time on a very busy machine. It was put down to whichever change had come last: the history, then the right to change the schema.

**Cause.** A revocation ended only the connections that count, and one whose peer has been silent for a few seconds does not. That was kept for ten minutes with its snapshots.
Its session noticed the revocation only if a timer woke it, and its last timer is the first audit, 15 s after it began. So the case passed exactly when its set-up took under 15 s.
The log of a failed run lacked the line that says that the peer was refused.

**Fix.** Revocations are checked against every connection that is kept, and a commit wakes that check while any is.

A wrong guess on the way led to another change. The pause between two passes over the large values grows with the time that a pass takes, so one stall of 0.4 s meant 80 s. It now goes by the quicker of the last two passes. That was never seen to fail a case.

**Test.** `revoked_tablet_that_had_fallen_silent_keeps_deleted_photos`.
